#include "traffic/mavlink_messages.hpp"

#include <algorithm>
#include <iterator>

namespace kestrel {
namespace {

using enum MavlinkKind;

// GIMBAL_CONTROL and GIMBAL_DEVICE_SET_ATTITUDE are state, because autopilots stream them among their telemetry.
constexpr MavlinkMessageType kMessageTypes[] = {
    {0, kEvent},             // HEARTBEAT
    {1, kState},             // SYS_STATUS
    {2, kState},             // SYSTEM_TIME
    {4, kEvent},             // PING
    {5, kCommand},           // CHANGE_OPERATOR_CONTROL
    {6, kEvent},             // CHANGE_OPERATOR_CONTROL_ACK
    {7, kEvent},             // AUTH_KEY
    {8, kState},             // LINK_NODE_STATUS
    {11, kCommand},          // SET_MODE
    {20, kEvent},            // PARAM_REQUEST_READ
    {21, kEvent},            // PARAM_REQUEST_LIST
    {22, kTransfer},         // PARAM_VALUE
    {23, kEvent},            // PARAM_SET
    {24, kState},            // GPS_RAW_INT
    {25, kState},            // GPS_STATUS
    {26, kState},            // SCALED_IMU
    {27, kState, 26, 1},     // RAW_IMU.id
    {28, kState},            // RAW_PRESSURE
    {29, kState},            // SCALED_PRESSURE
    {30, kState},            // ATTITUDE
    {31, kState},            // ATTITUDE_QUATERNION
    {32, kState},            // LOCAL_POSITION_NED
    {33, kState},            // GLOBAL_POSITION_INT
    {34, kState, 20, 1},     // RC_CHANNELS_SCALED.port
    {35, kState, 20, 1},     // RC_CHANNELS_RAW.port
    {36, kState, 20, 1},     // SERVO_OUTPUT_RAW.port
    {37, kEvent},            // MISSION_REQUEST_PARTIAL_LIST
    {38, kEvent},            // MISSION_WRITE_PARTIAL_LIST
    {39, kEvent},            // MISSION_ITEM
    {40, kEvent},            // MISSION_REQUEST
    {41, kCommand},          // MISSION_SET_CURRENT
    {42, kState},            // MISSION_CURRENT
    {43, kEvent},            // MISSION_REQUEST_LIST
    {44, kEvent},            // MISSION_COUNT
    {45, kEvent},            // MISSION_CLEAR_ALL
    {46, kEvent},            // MISSION_ITEM_REACHED
    {47, kEvent},            // MISSION_ACK
    {48, kCommand},          // SET_GPS_GLOBAL_ORIGIN
    {49, kEvent},            // GPS_GLOBAL_ORIGIN
    {50, kEvent},            // PARAM_MAP_RC
    {51, kEvent},            // MISSION_REQUEST_INT
    {54, kCommand},          // SAFETY_SET_ALLOWED_AREA
    {55, kEvent},            // SAFETY_ALLOWED_AREA
    {61, kState},            // ATTITUDE_QUATERNION_COV
    {62, kState},            // NAV_CONTROLLER_OUTPUT
    {63, kState},            // GLOBAL_POSITION_INT_COV
    {64, kState},            // LOCAL_POSITION_NED_COV
    {65, kState},            // RC_CHANNELS
    {66, kEvent},            // REQUEST_DATA_STREAM
    {67, kEvent},            // DATA_STREAM
    {69, kControl},          // MANUAL_CONTROL
    {70, kControl},          // RC_CHANNELS_OVERRIDE
    {73, kEvent},            // MISSION_ITEM_INT
    {74, kState},            // VFR_HUD
    {75, kCommand},          // COMMAND_INT
    {76, kCommand},          // COMMAND_LONG
    {77, kEvent},            // COMMAND_ACK
    {80, kCommand},          // COMMAND_CANCEL
    {81, kControl},          // MANUAL_SETPOINT
    {82, kControl},          // SET_ATTITUDE_TARGET
    {83, kState},            // ATTITUDE_TARGET
    {84, kControl},          // SET_POSITION_TARGET_LOCAL_NED
    {85, kState},            // POSITION_TARGET_LOCAL_NED
    {86, kControl},          // SET_POSITION_TARGET_GLOBAL_INT
    {87, kState},            // POSITION_TARGET_GLOBAL_INT
    {89, kState},            // LOCAL_POSITION_NED_SYSTEM_GLOBAL_OFFSET
    {90, kState},            // HIL_STATE
    {91, kState},            // HIL_CONTROLS
    {92, kState},            // HIL_RC_INPUTS_RAW
    {93, kState},            // HIL_ACTUATOR_CONTROLS
    {100, kState, 24, 1},    // OPTICAL_FLOW.sensor_id
    {101, kState},           // GLOBAL_VISION_POSITION_ESTIMATE
    {102, kState},           // VISION_POSITION_ESTIMATE
    {103, kState},           // VISION_SPEED_ESTIMATE
    {104, kState},           // VICON_POSITION_ESTIMATE
    {105, kState, 62, 1},    // HIGHRES_IMU.id
    {106, kState, 42, 1},    // OPTICAL_FLOW_RAD.sensor_id
    {107, kState, 64, 1},    // HIL_SENSOR.id
    {108, kState},           // SIM_STATE
    {109, kState},           // RADIO_STATUS
    {110, kTransfer},        // FILE_TRANSFER_PROTOCOL
    {111, kState},           // TIMESYNC
    {112, kEvent},           // CAMERA_TRIGGER
    {113, kState, 36, 1},    // HIL_GPS.id
    {114, kState, 42, 1},    // HIL_OPTICAL_FLOW.sensor_id
    {115, kState},           // HIL_STATE_QUATERNION
    {116, kState},           // SCALED_IMU2
    {117, kEvent},           // LOG_REQUEST_LIST
    {118, kTransfer},        // LOG_ENTRY
    {119, kEvent},           // LOG_REQUEST_DATA
    {120, kTransfer},        // LOG_DATA
    {121, kEvent},           // LOG_ERASE
    {122, kEvent},           // LOG_REQUEST_END
    {123, kTransfer},        // GPS_INJECT_DATA
    {124, kState},           // GPS2_RAW
    {125, kState},           // POWER_STATUS
    {126, kTransfer},        // SERIAL_CONTROL
    {127, kState, 30, 1},    // GPS_RTK.rtk_receiver_id
    {128, kState, 30, 1},    // GPS2_RTK.rtk_receiver_id
    {129, kState},           // SCALED_IMU3
    {130, kEvent},           // DATA_TRANSMISSION_HANDSHAKE
    {131, kTransfer},        // ENCAPSULATED_DATA
    {132, kState, 11, 1},    // DISTANCE_SENSOR.id
    {133, kState},           // TERRAIN_REQUEST
    {134, kTransfer},        // TERRAIN_DATA
    {135, kEvent},           // TERRAIN_CHECK
    {136, kState},           // TERRAIN_REPORT
    {137, kState},           // SCALED_PRESSURE2
    {138, kState},           // ATT_POS_MOCAP
    {139, kControl},         // SET_ACTUATOR_CONTROL_TARGET
    {140, kState, 40, 1},    // ACTUATOR_CONTROL_TARGET.group_mlx
    {141, kState},           // ALTITUDE
    {142, kEvent},           // RESOURCE_REQUEST
    {143, kState},           // SCALED_PRESSURE3
    {144, kState},           // FOLLOW_TARGET
    {146, kState},           // CONTROL_SYSTEM_STATE
    {147, kState, 32, 1},    // BATTERY_STATUS.id
    {148, kEvent},           // AUTOPILOT_VERSION
    {149, kState, 28, 1},    // LANDING_TARGET.target_num
    {150, kState},           // SENSOR_OFFSETS
    {151, kCommand},         // SET_MAG_OFFSETS
    {152, kState},           // MEMINFO
    {153, kState},           // AP_ADC
    {154, kCommand},         // DIGICAM_CONFIGURE
    {155, kCommand},         // DIGICAM_CONTROL
    {156, kCommand},         // MOUNT_CONFIGURE
    {157, kCommand},         // MOUNT_CONTROL
    {158, kState},           // MOUNT_STATUS
    {160, kEvent},           // FENCE_POINT
    {161, kEvent},           // FENCE_FETCH_POINT
    {162, kState},           // FENCE_STATUS
    {163, kState},           // AHRS
    {164, kState},           // SIMSTATE
    {165, kState},           // HWSTATUS
    {166, kState},           // RADIO
    {167, kState},           // LIMITS_STATUS
    {168, kState},           // WIND
    {169, kTransfer},        // DATA16
    {170, kTransfer},        // DATA32
    {171, kTransfer},        // DATA64
    {172, kTransfer},        // DATA96
    {173, kState},           // RANGEFINDER
    {174, kState},           // AIRSPEED_AUTOCAL
    {175, kEvent},           // RALLY_POINT
    {176, kEvent},           // RALLY_FETCH_POINT
    {177, kState},           // COMPASSMOT_STATUS
    {178, kState},           // AHRS2
    {179, kEvent},           // CAMERA_STATUS
    {180, kEvent},           // CAMERA_FEEDBACK
    {181, kState},           // BATTERY2
    {182, kState},           // AHRS3
    {183, kEvent},           // AUTOPILOT_VERSION_REQUEST
    {184, kTransfer},        // REMOTE_LOG_DATA_BLOCK
    {185, kTransfer},        // REMOTE_LOG_BLOCK_STATUS
    {186, kCommand},         // LED_CONTROL
    {191, kState, 12, 1},    // MAG_CAL_PROGRESS.compass_id
    {192, kEvent},           // MAG_CAL_REPORT
    {193, kState},           // EKF_STATUS_REPORT
    {194, kState, 24, 1},    // PID_TUNING.axis
    {195, kState},           // DEEPSTALL
    {200, kState},           // GIMBAL_REPORT
    {201, kState},           // GIMBAL_CONTROL
    {214, kState},           // GIMBAL_TORQUE_CMD_REPORT
    {215, kState},           // GOPRO_HEARTBEAT
    {216, kEvent},           // GOPRO_GET_REQUEST
    {217, kEvent},           // GOPRO_GET_RESPONSE
    {218, kEvent},           // GOPRO_SET_REQUEST
    {219, kEvent},           // GOPRO_SET_RESPONSE
    {225, kState, 0, 4},     // EFI_STATUS.ecu_index
    {226, kState},           // RPM
    {230, kState},           // ESTIMATOR_STATUS
    {231, kState},           // WIND_COV
    {232, kState, 60, 1},    // GPS_INPUT.gps_id
    {233, kTransfer},        // GPS_RTCM_DATA
    {234, kState},           // HIGH_LATENCY
    {235, kState},           // HIGH_LATENCY2
    {241, kState},           // VIBRATION
    {242, kState},           // HOME_POSITION
    {243, kCommand},         // SET_HOME_POSITION
    {244, kEvent},           // MESSAGE_INTERVAL
    {245, kState},           // EXTENDED_SYS_STATE
    {246, kState, 0, 4},     // ADSB_VEHICLE.ICAO_address
    {247, kEvent},           // COLLISION
    {248, kTransfer},        // V2_EXTENSION
    {249, kTransfer},        // MEMORY_VECT
    {250, kState, 20, 10},   // DEBUG_VECT.name
    {251, kState, 8, 10},    // NAMED_VALUE_FLOAT.name
    {252, kState, 8, 10},    // NAMED_VALUE_INT.name
    {253, kEvent},           // STATUSTEXT
    {254, kState, 8, 1},     // DEBUG.ind
    {256, kEvent},           // SETUP_SIGNING
    {257, kEvent},           // BUTTON_CHANGE
    {258, kEvent},           // PLAY_TUNE
    {259, kEvent},           // CAMERA_INFORMATION
    {260, kEvent},           // CAMERA_SETTINGS
    {261, kEvent},           // STORAGE_INFORMATION
    {262, kState, 22, 1},    // CAMERA_CAPTURE_STATUS.camera_device_id
    {263, kEvent},           // CAMERA_IMAGE_CAPTURED
    {264, kEvent},           // FLIGHT_INFORMATION
    {265, kState},           // MOUNT_ORIENTATION
    {266, kTransfer},        // LOGGING_DATA
    {267, kTransfer},        // LOGGING_DATA_ACKED
    {268, kEvent},           // LOGGING_ACK
    {269, kEvent},           // VIDEO_STREAM_INFORMATION
    {270, kState, 18, 2},    // VIDEO_STREAM_STATUS.stream_id and camera_device_id
    {271, kState, 52, 2},    // CAMERA_FOV_STATUS.camera_device_id and stream_id
    {275, kState, 31, 1},    // CAMERA_TRACKING_IMAGE_STATUS.camera_device_id
    {276, kState, 49, 1},    // CAMERA_TRACKING_GEO_STATUS.camera_device_id
    {277, kState, 28, 2},    // CAMERA_THERMAL_RANGE.stream_id and camera_device_id
    {280, kEvent},           // GIMBAL_MANAGER_INFORMATION
    {281, kState, 8, 1},     // GIMBAL_MANAGER_STATUS.gimbal_device_id
    {282, kCommand},         // GIMBAL_MANAGER_SET_ATTITUDE
    {283, kEvent},           // GIMBAL_DEVICE_INFORMATION
    {284, kState},           // GIMBAL_DEVICE_SET_ATTITUDE
    {285, kState, 48, 1},    // GIMBAL_DEVICE_ATTITUDE_STATUS.gimbal_device_id
    {286, kState},           // AUTOPILOT_STATE_FOR_GIMBAL_DEVICE
    {287, kCommand},         // GIMBAL_MANAGER_SET_PITCHYAW
    {288, kCommand},         // GIMBAL_MANAGER_SET_MANUAL_CONTROL
    {290, kState, 42, 1},    // ESC_INFO.index
    {291, kState, 56, 1},    // ESC_STATUS.index
    {295, kState, 10, 1},    // AIRSPEED.id
    {296, kState, 38, 1},    // GLOBAL_POSITION_SENSOR.id
    {299, kEvent},           // WIFI_CONFIG_AP
    {300, kEvent},           // PROTOCOL_VERSION
    {301, kState, 0, 4},     // AIS_VESSEL.MMSI
    {310, kState},           // UAVCAN_NODE_STATUS
    {311, kEvent},           // UAVCAN_NODE_INFO
    {320, kEvent},           // PARAM_EXT_REQUEST_READ
    {321, kEvent},           // PARAM_EXT_REQUEST_LIST
    {322, kTransfer},        // PARAM_EXT_VALUE
    {323, kEvent},           // PARAM_EXT_SET
    {324, kEvent},           // PARAM_EXT_ACK
    {330, kState, 162, 4},   // OBSTACLE_DISTANCE.angle_offset
    {331, kState},           // ODOMETRY
    {332, kState},           // TRAJECTORY_REPRESENTATION_WAYPOINTS
    {333, kState},           // TRAJECTORY_REPRESENTATION_BEZIER
    {334, kState, 10, 1},    // CELLULAR_STATUS.id
    {335, kState},           // ISBD_LINK_STATUS
    {336, kEvent},           // CELLULAR_CONFIG
    {339, kState, 4, 1},     // RAW_RPM.index
    {340, kState, 50, 18},   // UTM_GLOBAL_POSITION.uas_id
    {345, kEvent},           // PARAM_ERROR
    {350, kState, 8, 2},     // DEBUG_FLOAT_ARRAY.array_id
    {360, kState},           // ORBIT_EXECUTION_STATUS
    {361, kState},           // FIGURE_EIGHT_EXECUTION_STATUS
    {369, kState, 26, 1},    // BATTERY_STATUS_V2.id
    {370, kState, 18, 1},    // SMART_BATTERY_INFO.id
    {371, kState, 24, 1},    // FUEL_STATUS.id
    {372, kState, 44, 1},    // BATTERY_INFO.id
    {373, kState},           // GENERATOR_STATUS
    {375, kState},           // ACTUATOR_OUTPUT_STATUS
    {376, kState},           // RELAY_STATUS
    {380, kState},           // TIME_ESTIMATE_TO_TARGET
    {385, kTransfer},        // TUNNEL
    {386, kTransfer},        // CAN_FRAME
    {387, kTransfer},        // CANFD_FRAME
    {388, kEvent},           // CAN_FILTER_MODIFY
    {390, kState},           // ONBOARD_COMPUTER_STATUS
    {395, kEvent},           // COMPONENT_INFORMATION
    {396, kEvent},           // COMPONENT_INFORMATION_BASIC
    {397, kEvent},           // COMPONENT_METADATA
    {400, kEvent},           // PLAY_TUNE_V2
    {401, kEvent},           // SUPPORTED_TUNES
    {410, kEvent},           // EVENT
    {411, kState},           // CURRENT_EVENT_SEQUENCE
    {412, kEvent},           // REQUEST_EVENT
    {413, kEvent},           // RESPONSE_EVENT_ERROR
    {420, kControl},         // RADIO_RC_CHANNELS
    {421, kControl},         // RC_CHANNELS_OVERRIDE_V2
    {435, kEvent},           // AVAILABLE_MODES
    {436, kState},           // CURRENT_MODE
    {437, kState},           // AVAILABLE_MODES_MONITOR
    {440, kState},           // ILLUMINATOR_STATUS
    {441, kState, 8, 1},     // GNSS_INTEGRITY.id
    {9000, kState},          // WHEEL_DISTANCE
    {9005, kState},          // WINCH_STATUS
    {10001, kEvent},         // UAVIONIX_ADSB_OUT_CFG
    {10002, kState},         // UAVIONIX_ADSB_OUT_DYNAMIC
    {10003, kState},         // UAVIONIX_ADSB_TRANSCEIVER_HEALTH_REPORT
    {10004, kEvent},         // UAVIONIX_ADSB_OUT_CFG_REGISTRATION
    {10005, kEvent},         // UAVIONIX_ADSB_OUT_CFG_FLIGHTID
    {10006, kEvent},         // UAVIONIX_ADSB_GET
    {10007, kEvent},         // UAVIONIX_ADSB_OUT_CONTROL
    {10008, kState},         // UAVIONIX_ADSB_OUT_STATUS
    {10151, kState, 84, 1},  // LOWEHEISER_GOV_EFI.efi_index
    {11000, kEvent},         // DEVICE_OP_READ
    {11001, kEvent},         // DEVICE_OP_READ_REPLY
    {11002, kEvent},         // DEVICE_OP_WRITE
    {11003, kEvent},         // DEVICE_OP_WRITE_REPLY
    {11004, kEvent},         // SECURE_COMMAND
    {11005, kEvent},         // SECURE_COMMAND_REPLY
    {11010, kState, 48, 1},  // ADAP_TUNING.axis
    {11011, kState},         // VISION_POSITION_DELTA
    {11020, kState},         // AOA_SSA
    {11030, kState},         // ESC_TELEMETRY_1_TO_4
    {11031, kState},         // ESC_TELEMETRY_5_TO_8
    {11032, kState},         // ESC_TELEMETRY_9_TO_12
    {11033, kEvent},         // OSD_PARAM_CONFIG
    {11034, kEvent},         // OSD_PARAM_CONFIG_REPLY
    {11035, kEvent},         // OSD_PARAM_SHOW_CONFIG
    {11036, kEvent},         // OSD_PARAM_SHOW_CONFIG_REPLY
    {11037, kState, 24, 2},  // OBSTACLE_DISTANCE_3D.obstacle_id
    {11038, kState, 36, 1},  // WATER_DEPTH.id
    {11039, kState, 8, 1},   // MCU_STATUS.id
    {11040, kState},         // ESC_TELEMETRY_13_TO_16
    {11041, kState},         // ESC_TELEMETRY_17_TO_20
    {11042, kState},         // ESC_TELEMETRY_21_TO_24
    {11043, kState},         // ESC_TELEMETRY_25_TO_28
    {11044, kState},         // ESC_TELEMETRY_29_TO_32
    {11060, kState, 4, 10},  // NAMED_VALUE_STRING.name
    {12900, kState, 22, 1},  // OPEN_DRONE_ID_BASIC_ID.id_type
    {12901, kState},         // OPEN_DRONE_ID_LOCATION
    {12902, kState, 27, 1},  // OPEN_DRONE_ID_AUTHENTICATION.data_page
    {12903, kState},         // OPEN_DRONE_ID_SELF_ID
    {12904, kState},         // OPEN_DRONE_ID_SYSTEM
    {12905, kState},         // OPEN_DRONE_ID_OPERATOR_ID
    {12915, kState},         // OPEN_DRONE_ID_MESSAGE_PACK
    {12918, kState},         // OPEN_DRONE_ID_ARM_STATUS
    {12919, kState},         // OPEN_DRONE_ID_SYSTEM_UPDATE
    {12920, kState, 4, 1},   // HYGROMETER_SENSOR.id
    {42000, kState},         // ICAROUS_HEARTBEAT
    {42001, kState},         // ICAROUS_KINEMATIC_BANDS
    {50001, kState},         // CUBEPILOT_RAW_RC
    {50002, kEvent},         // HERELINK_VIDEO_STREAM_INFORMATION
    {50003, kState},         // HERELINK_TELEM
    {50004, kEvent},         // CUBEPILOT_FIRMWARE_UPDATE_START
    {50005, kEvent},         // CUBEPILOT_FIRMWARE_UPDATE_RESP
    {52000, kEvent},         // AIRLINK_AUTH
    {52001, kEvent},         // AIRLINK_AUTH_RESPONSE
};
static_assert(std::ranges::is_sorted(kMessageTypes, {}, &MavlinkMessageType::id));

}  // namespace

const MavlinkMessageType* find_mavlink_message_type(std::uint32_t id) {
  const auto* type = std::ranges::lower_bound(kMessageTypes, id, {}, &MavlinkMessageType::id);
  return type != std::end(kMessageTypes) && type->id == id ? type : nullptr;
}

}  // namespace kestrel
