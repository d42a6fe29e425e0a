// A ground station that flies one session while it sends sticks, and prints its measurements as JSON.
"use strict";

const assert = require("node:assert");
const { once } = require("node:events");
const { Endpoint, getLogByte, getTimeMs, parseOptions, sleep } = require("./endpoint");

const STICK_INTERVAL_MS = 40;
const RETRY_TIMEOUT_MS = 1500;
const PARAMETER_BATCH_SIZE = 10;
const LOG_CHUNK_SIZE = 90;
const ARM_COMMAND = 400;
const TARGET = { targetSystem: 1, targetComponent: 1 };

const options = parseOptions();
const endpoint = new Endpoint(255, 190, options);
const report = { durations_s: {}, stick_count: 0, heartbeat_times_ms: [], attitude_ages_ms: [] };
const makeRange = (count) => Array.from({ length: count }, (_, index) => index);

// Resolves with true once a message called `name` satisfies `isLast`, or with false after a timeout without any.
function waitForMessages(name, isLast) {
  return new Promise((resolve) => {
    const finish = (result) => {
      clearTimeout(timer);
      endpoint.off(name, handleMessage);
      resolve(result);
    };
    const timer = setTimeout(finish, RETRY_TIMEOUT_MS, false);
    const handleMessage = (message) => (isLast(message) ? finish(true) : timer.refresh());
    endpoint.on(name, handleMessage);
  });
}

async function sendCommand() {
  do endpoint.sendMessage("COMMAND_LONG", { ...TARGET, command: ARM_COMMAND, _param1: 1 });
  while (!(await waitForMessages("COMMAND_ACK", ({ command }) => command === ARM_COMMAND)));
}

async function downloadParameters() {
  const missing = new Set(makeRange(options.parameter_count));
  endpoint.on("PARAM_VALUE", ({ paramIndex, paramId, paramValue }) => {
    assert.deepEqual([paramId, paramValue], [`PARAMETER_${paramIndex}`, paramIndex / 2]);
    missing.delete(paramIndex);
  });
  while (missing.size > 0) {
    const isFirstRequest = missing.size === options.parameter_count;
    const indexes = isFirstRequest ? [...missing] : [...missing].slice(0, PARAMETER_BATCH_SIZE);
    if (isFirstRequest) endpoint.sendMessage("PARAM_REQUEST_LIST", TARGET);
    else for (const paramIndex of indexes) endpoint.sendMessage("PARAM_REQUEST_READ", { ...TARGET, paramIndex });
    await waitForMessages("PARAM_VALUE", ({ paramIndex }) => paramIndex === indexes.at(-1));
  }
}

async function uploadMission() {
  let repeatLastMessage = () => endpoint.sendMessage("MISSION_COUNT", { ...TARGET, count: options.mission_item_count });
  endpoint.on("MISSION_REQUEST_INT", ({ seq }) => {
    const fields = { ...TARGET, seq, command: 16, frame: 3, autocontinue: 1, x: 399_000_000 + seq, y: -1, z: 50 };
    const sendItem = () => endpoint.sendMessage("MISSION_ITEM_INT", fields);
    // The vehicle repeats its requests, but not its final acknowledgement.
    repeatLastMessage = seq === options.mission_item_count - 1 ? sendItem : () => {};
    sendItem();
  });
  do repeatLastMessage();
  while (!(await waitForMessages("MISSION_ACK", () => true)));
}

// As QGroundControl does, it requests one run of missing chunks at a time.
async function downloadLog() {
  const missing = new Set(makeRange(options.log_chunk_count));
  endpoint.on("LOG_DATA", ({ ofs, data }) => {
    assert.deepEqual(data, makeRange(LOG_CHUNK_SIZE).map((index) => getLogByte(ofs + index)));
    missing.delete(ofs / LOG_CHUNK_SIZE);
  });
  while (missing.size > 0) {
    const [first] = missing;
    let end = first + 1;
    while (missing.has(end)) ++end;
    const range = { ofs: first * LOG_CHUNK_SIZE, count: (end - first) * LOG_CHUNK_SIZE };
    endpoint.sendMessage("LOG_REQUEST_DATA", { ...TARGET, id: 1, ...range });
    await waitForMessages("LOG_DATA", ({ ofs }) => ofs === (end - 1) * LOG_CHUNK_SIZE);
  }
}

function sendHeartbeat() {
  endpoint.sendMessage("HEARTBEAT", { type: 6, autopilot: 8, systemStatus: 4, mavlinkVersion: 3 });
}

// `buttons` carries the send time.
function sendSticks() {
  ++report.stick_count;
  const buttons = Math.floor(getTimeMs()) % 2 ** 16;
  endpoint.sendMessage("MANUAL_CONTROL", { target: 1, x: 10, y: 10, z: 500, r: 10, buttons });
}

async function flySession() {
  await once(endpoint, "HEARTBEAT");
  report.heartbeat_times_ms.push(getTimeMs());
  endpoint.on("HEARTBEAT", () => report.heartbeat_times_ms.push(getTimeMs()));
  endpoint.on("ATTITUDE", ({ timeBootMs }) => report.attitude_ages_ms.push((getTimeMs() % 2 ** 32) - timeBootMs));
  sendHeartbeat();
  setInterval(sendHeartbeat, 1000);
  const stickTimer = setInterval(sendSticks, STICK_INTERVAL_MS);
  await sleep(2000);
  const steps = { command: sendCommand, parameters: downloadParameters, mission: uploadMission, log: downloadLog };
  for (const [name, runStep] of Object.entries(steps)) {
    const startTime = getTimeMs();
    await runStep();
    report.durations_s[name] = (getTimeMs() - startTime) / 1000;
  }
  clearInterval(stickTimer);
  await sleep(1000);
  report.heartbeat_times_ms.push(getTimeMs());
  const { counts, frames } = endpoint;
  process.stdout.write(JSON.stringify({ ...report, counts, frames }), () => process.exit());
}

flySession();
