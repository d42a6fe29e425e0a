// The requests and replies of file transfer, their compression, and file names.
#include <filesystem>

#include "files/protocol.hpp"
#include "fuzz_target.hpp"

namespace kestrel {

void run_input(ByteView input) {
  static_cast<void>(unpack_body({input.begin(), input.end()}));
  if (const Result<TransportState> state = decode_transport_state(input)) {
    KESTREL_CHECK(decode_transport_state(encode_transport_state(*state)).value() == *state);
  }
  if (const Result<FileReply> reply = decode_reply(input)) {
    KESTREL_CHECK(decode_reply(encode_reply(*reply)).value() == *reply);
  }
  if (const Result<FileRequest> request = decode_request(input)) {
    Bytes body = begin_request_body(request->id);
    for (const FileRecord& record : request->records) {
      KESTREL_CHECK(record.offset <= record.size && record.data.size() <= record.size - record.offset);
      append_record(body, record);
    }
    KESTREL_CHECK(decode_request(body).value().records.size() == request->records.size());
  }
  const std::string name(input.begin(), input.end());
  if (check_file_name(name)) {
    const std::filesystem::path path = std::filesystem::path("/inbox") / name;
    KESTREL_CHECK(path.lexically_normal().native() == "/inbox/" + name && name.find('\0') == std::string::npos);
  }
}

}  // namespace kestrel
