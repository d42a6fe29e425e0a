// One end of a MAVLink connection, over UDP or a serial device. node-mavlink frames, checks and signs the messages.
"use strict";

const { execFileSync } = require("node:child_process");
const dgram = require("node:dgram");
const { EventEmitter } = require("node:events");
const fs = require("node:fs");
const { performance } = require("node:perf_hooks");
const { PassThrough } = require("node:stream");
const tty = require("node:tty");
const mavlink = require("node-mavlink");

const REGISTRY = { ...mavlink.minimal.REGISTRY, ...mavlink.common.REGISTRY, ...mavlink.ardupilotmega.REGISTRY };
const TYPES = Object.fromEntries(Object.values(REGISTRY).map((type) => [type.MSG_NAME, type]));
const SIGNING_KEY = mavlink.MavLinkPacketSignature.key("session test");
const GROUND_STATION_PORT = 14550;

// All nodes of the lab share the wall clock.
const getTimeMs = () => performance.timeOrigin + performance.now();
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
const getLogByte = (offset) => (offset * 31 + (offset >> 8)) % 251;

// The only argument is a JSON object; see test_mavlink.py.
const parseOptions = () => JSON.parse(process.argv[2]);

// Emits each accepted message under its name. Sends to `options.host`, or else to the source of the last datagram.
class Endpoint extends EventEmitter {
  constructor(systemId, componentId, options) {
    super();
    this.isSigned = options.is_signed;
    const flags = this.isSigned ? mavlink.MavLinkProtocolV2.IFLAG_SIGNED : 0;
    this.protocol = new mavlink.MavLinkProtocolV2(systemId, componentId, flags);
    this.counts = { sent: 0, received: 0, corrupt: 0, stale_signature: 0, sequence_gap: 0 };
    this.frames = { sent: [], received: [] }; // The name and sequence number of each.
    this.expectedSequence = null;
    this.signatureTimestamp = -1;
    const input = options.device ? this.openDevice(options.device) : this.openSocket(options.host);
    const onCrcError = () => ++this.counts.corrupt;
    mavlink.createMavLinkStream(input, { onCrcError }).on("data", (packet) => this.handlePacket(packet));
  }

  openDevice(path) {
    const descriptor = fs.openSync(path, fs.constants.O_RDWR | fs.constants.O_NOCTTY);
    this.writeFrame = (frame) => fs.writeSync(descriptor, frame);
    // Raw mode for output too, which setRawMode does not give.
    execFileSync("stty", ["raw", "-echo"], { stdio: [descriptor] });
    return new tty.ReadStream(descriptor);
  }

  openSocket(host) {
    const input = new PassThrough();
    const socket = dgram.createSocket({ type: "udp4", recvBufferSize: 1 << 20 });
    let peer = host && { address: host, port: GROUND_STATION_PORT };
    socket.on("message", (datagram, source) => {
      peer = source;
      input.write(datagram);
    });
    socket.bind(host ? 0 : GROUND_STATION_PORT);
    this.writeFrame = (frame) => peer && socket.send(frame, peer.port, peer.address);
    return input;
  }

  // Returns the size of the frame.
  sendMessage(name, fields) {
    let frame = this.protocol.serialize(Object.assign(new TYPES[name](), fields), this.counts.sent % 256);
    this.frames.sent.push([name, this.counts.sent % 256]);
    const timestamp = mavlink.MavLinkProtocolV2.SIGNATURE_START_TIME + ++this.counts.sent;
    if (this.isSigned) frame = this.protocol.sign(frame, 0, SIGNING_KEY, timestamp);
    this.writeFrame(frame);
    return frame.length;
  }

  handlePacket(packet) {
    const type = REGISTRY[packet.header.msgid];
    if (!type) return;
    // Autopilots accept RADIO_STATUS unsigned, and its sender has its own sequence numbers.
    if (type.MSG_NAME !== "RADIO_STATUS" && !this.acceptPacket(packet)) return;
    this.emit(type.MSG_NAME, packet.protocol.data(packet.payload, type));
  }

  acceptPacket({ header, signature }) {
    if (this.isSigned) {
      if (!signature?.matches(SIGNING_KEY)) return void ++this.counts.corrupt;
      if (signature.timestamp <= this.signatureTimestamp) return void ++this.counts.stale_signature;
      this.signatureTimestamp = signature.timestamp;
    }
    // QGroundControl's loss count. One overtaken message adds 256.
    this.counts.sequence_gap += (header.seq - (this.expectedSequence ?? header.seq)) & 255;
    this.expectedSequence = (header.seq + 1) & 255;
    ++this.counts.received;
    this.frames.received.push([REGISTRY[header.msgid].MSG_NAME, header.seq]);
    return true;
  }
}

module.exports = { Endpoint, TYPES, getLogByte, getTimeMs, parseOptions, sleep };
