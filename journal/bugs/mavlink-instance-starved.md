# A second instance of some MAVLink messages was never delivered under overload (WRONG119)

**Found by** a reviewer (a model) who compared the message table with MAVLink's XML. At three times the radio's rate, the second `AIRSPEED` and `ESC_INFO` got 0 messages in 30 s.

**Cause.** State is thinned to one message a second for each instance, and the table had no instance field for these.

**Fix.** A script computed the wire offset of every field in `ardupilotmega.xml` and the dialects that it includes (commit 860a8af4), and compared each state message's `instance` field with the table.

| Finding | Messages |
| --- | --- |
| No instance field | `ESC_INFO`, `AIRSPEED`, `CELLULAR_STATUS`, `BATTERY_INFO` |
| One of two fields, where a camera has several streams | `CAMERA_FOV_STATUS`, `VIDEO_STREAM_STATUS`, `CAMERA_THERMAL_RANGE` |
| Absent, so shed like a transfer | Ids 8, 296, 345, 361, 10151, 11060, 50001 to 50005, 52000 and 52001 |

`BATTERY_STATUS_V2` and `GNSS_INTEGRITY` of the `development` dialect were added too. Its other new messages remain transfers, because their layout can still change.

**Test.** `MavlinkFlowTest.KeysStateByTheFieldsThatItsDialectMarksAsTheInstance`.
