#!/usr/bin/env python3
"""A post with a Transfer-Encoding that does not end in chunked gets 201, and the peer receives an empty message.

Promises: 201 means that the message is on stable storage. RFC 9112, section 6.3 requires 400.
Fault: the request has `Transfer-Encoding: identity` and no Content-Length. Beast then reports no body, and the daemon
does not check the header. With --control the request is chunked.
"""

from lib.load import create_veth_pair
from lib_guards import IS_CONTROL, connect_control_socket, exchange_bytes, parse_status_code, run_case

PAYLOAD = b"sensor record 17"
HEADER = b"POST /v1/outbox/post/logs HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nTransfer-Encoding: "


def check_post():
    post, drone = create_veth_pair()
    if IS_CONTROL:
        request = HEADER + b"chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n" % (len(PAYLOAD), PAYLOAD)
    else:
        request = HEADER + b"identity\r\n\r\n" + PAYLOAD
    post_status = parse_status_code(exchange_bytes(connect_control_socket(drone), request))
    read_status, body, _ = post.send_request("GET", "/v1/inbox/drone/logs?timeout_ms=2000")
    print(f"post_status={post_status} read_status={read_status} body={body}")
    return [f"201 for {PAYLOAD}, but the peer received {body}"] if post_status == 201 and body != PAYLOAD else []


run_case(check_post)
