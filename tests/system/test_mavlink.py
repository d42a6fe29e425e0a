"""A ground station and an autopilot fly one session through the tunnel, signed and unsigned."""

import unittest
from collections import Counter

from lab_driver import run_tests
from mavlink_session import Session, fly_session

# Ground stations report a lost link after this long without a heartbeat.
LINK_TIMEOUT_S = 5
CONTROL_MESSAGES = {"MANUAL_CONTROL", "HEARTBEAT", "COMMAND_LONG"}


class SessionChecks:
    """The ground station itself checks each parameter and log byte, and finishes only when it has all of them."""

    links = None

    def check_uplink(self, result):
        """No message is repeated, and control messages keep their order."""
        sent, received = result.station["frames"]["sent"], result.vehicle["frames"]["received"]
        self.assertFalse(Counter(map(tuple, received)) - Counter(map(tuple, sent)))
        frames, later_frames = [frame for frame in received if frame[0] in CONTROL_MESSAGES], iter(sent)
        self.assertTrue(frames)
        self.assertEqual([frame for frame in frames if frame not in later_frames], [])

    def check_session(self, is_signed, **options):
        session = Session(self.links, is_signed, **options)
        result = fly_session(session)
        station, vehicle = result.station["counts"], result.vehicle["counts"]
        self.assertEqual(result.vehicle["mission"], [399_000_000 + i for i in range(session.mission_item_count)])
        for receiver, sender in ((station, vehicle), (vehicle, station)):
            # A datagram that is lost takes part of a frame with it.
            self.assertLessEqual(receiver["corrupt"], receiver["sequence_gap"] if session.bridge_chunk_size else 0)
            self.assertEqual(receiver["stale_signature"], 0)
            self.assertLessEqual(receiver["received"], sender["sent"])
            # On a lone radio, stick input overtakes the ground station's unsigned requests, as its deadline requires.
            if receiver is station or is_signed or self.links != "radio":
                # The displayed loss is no more than the true loss, so no message was overtaken or repeated.
                self.assertLessEqual(receiver["sequence_gap"], sender["sent"] - receiver["received"])
        self.check_uplink(result)
        self.assertLess(result.max_heartbeat_gap_s, LINK_TIMEOUT_S)
        self.assertTrue(result.station["attitude_ages_ms"])
        self.assertGreater(result.get_stick_ratio(1500), 0.5)

    def test_unsigned(self):
        self.check_session(is_signed=False)

    def test_signed(self):
        self.check_session(is_signed=True)


class AllLinksSessionTest(SessionChecks, unittest.TestCase):
    links = "all"

    def test_frames_that_span_datagrams(self):
        self.check_session(is_signed=True, bridge_chunk_size=70)


class RadioSessionTest(SessionChecks, unittest.TestCase):
    links = "radio"


class SatelliteSessionTest(SessionChecks, unittest.TestCase):
    links = "satellite"


if __name__ == "__main__":
    run_tests()
