// One client connection of HttpServer.
#pragma once

#include <utility>  // Boost 1.74 uses std::exchange without including it.

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>

#include "api/body_storage.hpp"

namespace kestrel {

using StreamSocket =
    boost::asio::basic_stream_socket<boost::asio::generic::stream_protocol, boost::asio::io_context::executor_type>;

// What the connections of one listener share. It must outlive them.
struct ConnectionContext {
  ListenerSettings settings;
  BodyStorage& body_storage;
  Task on_connection_closed;
};

// Serves requests until either side closes `socket`.
void serve_connection(StreamSocket socket, ConnectionContext& context);

}  // namespace kestrel
