"""Times messages to a named post and to the role, in turn, from the first post to the last acknowledgement."""

import concurrent.futures
import time

from role_fleet import POSTS, SENDER, RoleFleet

RUN_COUNT = 3


def measure_seconds(fleet: RoleFleet, addressee: str, size: int, count: int) -> float:
    def post_messages() -> None:
        for _ in range(count):
            status, _, body = fleet.send_request(SENDER, "POST", f"/v1/outbox/{addressee}/log", bytes(size))
            if status != 201:
                raise AssertionError(f"a post returned status {status}: {body}")

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        posting = executor.submit(post_messages)
        for _ in range(count):
            fleet.consume_message(POSTS[0])
        posting.result()
    return time.monotonic() - start_time


def main() -> None:
    with RoleFleet(rate_kbit=50_000, loss=0) as fleet:
        fleet.run_command("exec", SENDER, "kestrel", "wait", "--all")
        for size, count in ((100, 1), (100, 1000), (4_000_000, 6)):
            seconds: dict[str, list[float]] = {POSTS[0]: [], "post": []}
            for _ in range(RUN_COUNT):
                for addressee, results in seconds.items():
                    results.append(round(measure_seconds(fleet, addressee, size, count), 3))
            print(f"{count} messages of {size} bytes: {seconds}")


if __name__ == "__main__":
    main()
