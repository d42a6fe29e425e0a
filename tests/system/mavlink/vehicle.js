// An autopilot modeled on ArduPilot, behind a 57,600 baud port. Prints its measurements as JSON at SIGTERM.
"use strict";

const { Endpoint, TYPES, getLogByte, getTimeMs, parseOptions } = require("./endpoint");

const PORT_BYTES_PER_MS = 5.76;
const PARAMETER_SHARE = 0.3;
const LOG_CHUNK_SIZE = 90;
// The rates that Mission Planner requests by default.
const STREAMS = [
  [4, ["ATTITUDE", "AHRS2", "VFR_HUD"]],
  [2, ["GLOBAL_POSITION_INT", "LOCAL_POSITION_NED", "SERVO_OUTPUT_RAW", "RC_CHANNELS"]],
  [2, ["SYS_STATUS", "POWER_STATUS", "MEMINFO", "MISSION_CURRENT", "GPS_RAW_INT", "NAV_CONTROLLER_OUTPUT"]],
  [2, ["RAW_IMU", "SCALED_IMU2", "SCALED_PRESSURE"]],
  [2, ["AHRS", "SYSTEM_TIME", "BATTERY_STATUS", "EKF_STATUS_REPORT", "VIBRATION", "TERRAIN_REPORT"]],
].flatMap(([rateHz, names]) => names.map((name) => ({ name, intervalMs: 1000 / rateHz, sendTime: 0 })));

const options = parseOptions();
const endpoint = new Endpoint(1, 1, options);
const report = { stick_ages_ms: [], mission: null, radio_status_count: 0 };
const radio = { slowdownMs: 0, freePercent: 100, time: 0 };
const pendingParameters = new Set();
let log = { offset: 0, end: 0 };
let upload = null;
let portCredit = 0;
let parameterCredit = 0;
let tickTime = getTimeMs();
let heartbeatTime = 0;

function sendMessage(name, fields) {
  const size = endpoint.sendMessage(name, fields);
  portCredit -= size;
  return size;
}

// Nonzero values keep MAVLink 2 from truncating the payload.
function makeStateFields(name, now) {
  const fields = TYPES[name].FIELDS.filter((field) => !field.extension).map(({ name: key, type, length }) => {
    const value = type.includes("64") ? 1n : 1;
    return [key, length ? Array(length).fill(value) : value];
  });
  return { ...Object.fromEntries(fields), timeBootMs: Math.floor(now) % 2 ** 32 };
}

function requestMissionItem() {
  upload.requestTime = getTimeMs();
  sendMessage("MISSION_REQUEST_INT", { targetSystem: 255, seq: upload.items.length });
}

function runTick() {
  const now = getTimeMs();
  const budget = (now - tickTime) * PORT_BYTES_PER_MS;
  tickTime = now;
  portCredit = Math.min(portCredit, 0) + budget;
  parameterCredit = Math.min(parameterCredit, 0) + budget * PARAMETER_SHARE;
  if (now - heartbeatTime >= 1000) {
    heartbeatTime = now;
    sendMessage("HEARTBEAT", { type: 2, autopilot: 3, systemStatus: 4, mavlinkVersion: 3 });
  }
  if (upload && now - upload.requestTime > 1000 + radio.slowdownMs) requestMissionItem();
  // The autopilot sends its streams at a quarter of their rates while it sends parameters or receives a mission.
  const factor = pendingParameters.size > 0 || upload ? 4 : 1;
  for (const stream of STREAMS) {
    if (portCredit <= 0 || now - stream.sendTime < (stream.intervalMs + radio.slowdownMs) * factor) continue;
    stream.sendTime = now;
    sendMessage(stream.name, makeStateFields(stream.name, now));
  }
  const isRadioFull = radio.freePercent <= 33 && now - radio.time < 5000;
  for (const index of pendingParameters) {
    if (portCredit <= 0 || parameterCredit <= 0 || isRadioFull) break;
    pendingParameters.delete(index);
    const fields = { paramId: `PARAMETER_${index}`, paramValue: index / 2, paramType: 9, paramIndex: index };
    parameterCredit -= sendMessage("PARAM_VALUE", { ...fields, paramCount: options.parameter_count });
  }
  for (; portCredit > 0 && log.offset < log.end; log.offset += LOG_CHUNK_SIZE) {
    const data = Array.from({ length: LOG_CHUNK_SIZE }, (_, index) => getLogByte(log.offset + index));
    sendMessage("LOG_DATA", { id: 1, ofs: log.offset, count: LOG_CHUNK_SIZE, data });
  }
}

endpoint.on("RADIO_STATUS", ({ txbuf }) => {
  ++report.radio_status_count;
  Object.assign(radio, { freePercent: txbuf, time: getTimeMs() });
  if (txbuf < 50 && radio.slowdownMs < 2000) radio.slowdownMs += txbuf < 20 ? 60 : 20;
  if (txbuf > 90 && radio.slowdownMs > 0) radio.slowdownMs -= txbuf > 95 && radio.slowdownMs > 200 ? 40 : 20;
});
endpoint.on("MANUAL_CONTROL", ({ buttons }) => report.stick_ages_ms.push((Math.floor(getTimeMs()) - buttons) & 0xffff));
endpoint.on("COMMAND_LONG", ({ command }) => sendMessage("COMMAND_ACK", { command, targetSystem: 255 }));
endpoint.on("PARAM_REQUEST_LIST", () => {
  for (let index = 0; index < options.parameter_count; ++index) pendingParameters.add(index);
});
endpoint.on("PARAM_REQUEST_READ", ({ paramIndex }) => pendingParameters.add(paramIndex));
endpoint.on("LOG_REQUEST_DATA", ({ ofs, count }) => (log = { offset: ofs, end: ofs + count }));
endpoint.on("MISSION_COUNT", ({ count }) => {
  upload ??= { count, items: [] };
  requestMissionItem();
});
endpoint.on("MISSION_ITEM_INT", ({ seq, x }) => {
  if (upload && seq !== upload.items.length) return;
  if (upload && upload.items.push(x) < upload.count) return requestMissionItem();
  report.mission = upload?.items ?? report.mission;
  upload = null;
  sendMessage("MISSION_ACK", { targetSystem: 255 });
});

setInterval(runTick, 2);
process.on("SIGTERM", () => {
  const { counts, frames } = endpoint;
  process.stdout.write(JSON.stringify({ ...report, counts, frames }), () => process.exit());
});
