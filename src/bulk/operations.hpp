// The operations of the local API, as steps of an open transaction. BulkService documents them.
#pragma once

#include "bulk/open_store.hpp"

namespace kestrel::bulk_operations {

BulkResult<PostReceipt> post_message(OpenStore& store, const StreamAddress& address, ByteView payload,
                                     std::string_view idempotency_key);
BulkResult<bool> is_measuring_rate(OpenStore& store, const std::string& peer_name, bool is_before_post);
BulkResult<MessageInfo> get_message_info(OpenStore& store, const StreamAddress& address, MessageId id);
BulkResult<std::optional<InboxMessage>> read_inbox(OpenStore& store, const StreamAddress& address, std::size_t max_size,
                                                   InboxAccess access);
BulkResult<> acknowledge_message(OpenStore& store, const StreamAddress& address, MessageId id);

BulkResult<std::vector<BulkStreamStatus>> list_streams(OpenStore& store, const std::string& peer_name);
BulkResult<MessagePage> list_messages(OpenStore& store, const MessageFilter& filter, ScanCursor cursor);
BulkResult<ScanProgress> retry_messages(OpenStore& store, const MessageFilter& filter, ScanCursor cursor);
BulkResult<ScanProgress> purge_messages(OpenStore& store, const MessageFilter& filter, ScanCursor cursor);
BulkResult<std::uint64_t> redirect_messages(OpenStore& store, const std::string& source_name,
                                            const std::string& target_name);

}  // namespace kestrel::bulk_operations
