#include "files/protocol.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "test_files.hpp"

namespace kestrel {
namespace {

Bytes encode_request(const FileRequest& request) {
  Bytes body = begin_request_body(request.id);
  for (const FileRecord& record : request.records) append_record(body, record);
  return body;
}

const FileRequest kRequest{300,
                           {{.type = RecordType::kQuery, .id = {1}, .version_id = {9}, .name = "q", .size = 5},
                            make_data_record(2, "a/b", "hello", 1, 2),
                            make_data_record(3, "c", "hello", 3),
                            {.type = RecordType::kDirectory, .name = "d"},
                            {.type = RecordType::kDiscard, .id = {4}},
                            {.type = RecordType::kRelease, .id = {5}, .version_id = {6}},
                            {.type = RecordType::kRunQuery, .id = {7}}}};

TEST(ProtocolTest, EncodesARecordAsDocumented) {
  FileRecord record = make_data_record(0xaa, "n", "xyz", 1, 1);
  record.modification_time_ns = 128;
  EXPECT_EQ(format_hexadecimal(pack_body(encode_request({7, {record}}))),
            format_hexadecimal(encode_request({7, {record}})) + "0002");
  EXPECT_EQ(format_hexadecimal(encode_request({7, {record}})),
            "0701aa" + std::string(30, '0') + "0300016e800100010179");
}

TEST(ProtocolTest, DecodesEveryRecordType) {
  const Bytes body = encode_request(kRequest);
  EXPECT_EQ(encode_request(decode_request(body).value()), body);
}

TEST(ProtocolTest, DecodesEveryResultStatus) {
  const FileReply reply{1,
                        2,
                        {{RecordStatus::kPartial, 1ULL << 40},
                         {RecordStatus::kComplete, 0, {5}, "name"},
                         {RecordStatus::kDuplicate, 0, {6}},
                         {RecordStatus::kHashMismatch},
                         {RecordStatus::kUseVersionId},
                         {.status = RecordStatus::kReleased, .position = {{7}, 300}},
                         {.status = RecordStatus::kDeferred, .text = "full"},
                         {.status = RecordStatus::kRefused, .text = "invalid"}}};
  EXPECT_EQ(decode_reply(encode_reply(reply)).value(), reply);
}

TEST(ProtocolTest, AcceptsOnlyRangesInsideTheFile) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<std::size_t, std::uint8_t>>& changes) {
    Bytes body = encode_request(kRequest);
    for (const auto& [index, value] : changes) body[index % body.size()] = value;
    for (const FileRecord& record : decode_request(body).value_or(FileRequest{}).records) {
      RC_ASSERT(record.offset + record.data.size() <= record.size);
    }
  }));
}

TEST(ProtocolTest, RefusesTooManyRecords) {
  EXPECT_TRUE(decode_request(encode_request({1, std::vector<FileRecord>(kMaxRecordCount)})));
  EXPECT_FALSE(decode_request(encode_request({1, std::vector<FileRecord>(kMaxRecordCount + 1)})));
}

TEST(ProtocolTest, CompressesOnlyWhereItPays) {
  const std::string text(100'000, 'a');
  const std::string noise = make_random_text(100'000);
  EXPECT_LT(pack_body({text.begin(), text.end()}).size(), 100U);
  EXPECT_EQ(pack_body({noise.begin(), noise.end()}).size(), noise.size() + 2);
  for (const std::string& body : {text, noise, std::string()}) {
    EXPECT_EQ(unpack_body(pack_body({body.begin(), body.end()})).value(), Bytes(body.begin(), body.end()));
  }
}

TEST(ProtocolTest, RefusesInvalidEnvelopes) {
  EXPECT_FALSE(unpack_body(pack_body(Bytes(2 * kMaxRequestBytes))));
  Bytes truncated = pack_body(Bytes(1000));
  truncated.erase(truncated.end() - 3);
  for (const Bytes& payload : {Bytes{}, Bytes{1, 0, 1}, Bytes{1, 2, 2}, Bytes{1, 1, 2}, truncated}) {
    EXPECT_FALSE(unpack_body(payload));
  }
}

TEST(ProtocolTest, TheLargestReplyFitsAPayload) {
  const RecordResult result{RecordStatus::kComplete, 0, {}, std::string(1000, 'a')};
  EXPECT_LT(encode_reply({UINT64_MAX, UINT64_MAX, std::vector(kMaxRecordCount, result)}).size() + 2, kMaxPayloadBytes);
}

}  // namespace
}  // namespace kestrel
