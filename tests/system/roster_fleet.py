"""The fleet and the traffic of scenarios/fleet-smoke.toml, with configurations that `kestrel fleet` generated."""

import http.client
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import tomllib
from pathlib import Path

from lab_driver import BIN_DIRECTORY, SOURCE_DIRECTORY, Fleet, run_program, wait_until

KESTREL = BIN_DIRECTORY / "kestrel"
POST = "post-1"
MEDIA = ("radio", "mesh", "lte", "sat")


def format_toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml(item)}" for key, item in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def format_document(table):
    return "".join(f"{key} = {format_toml(value)}\n" for key, value in table.items())


def create_scenario(is_full):
    """The small fleet has 10 nodes and little load, so that it also works under a sanitizer on a busy machine."""
    scenario = tomllib.loads((SOURCE_DIRECTORY / "scenarios/fleet-smoke.toml").read_text())
    del scenario["expect"]
    scenario["duration_s"] = 900
    if is_full:
        return scenario
    del scenario["event"]
    for group, count in zip(scenario["group"], (2, 7, 1), strict=True):
        group["count"] = count
    for medium in scenario["medium"]:
        medium["loss"] = 0.05
    scenario["flow"] = [flow for flow in scenario["flow"] if "pairs" not in flow and flow["class"] != "bulk"]
    for flow in scenario["flow"]:
        flow |= {"rate_kbit": 400} if flow["class"] == "video" else {"rate_hz": min(flow["rate_hz"], 5)}
    return scenario


class UnixConnection(http.client.HTTPConnection):
    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.connect(self.socket_path)


class RosterFleet(Fleet):
    """`tables` holds each node's table of the fleet file, and `members` names those that the next roster lists."""

    def __init__(self, is_full):
        super().__init__("--traffic")
        self.files = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.scenario = self.files / "scenario.toml"
        self.scenario.write_text(format_document(create_scenario(is_full)))

    def __enter__(self):
        super().__enter__()
        self.names = re.findall(r"^\w+-\d+", self.run_command("nodes").stdout, re.MULTILINE)
        self.config_paths = {
            name: Path(self.run_command("exec", name, "printenv", "KESTREL_CONFIG").stdout.strip())
            for name in self.names
        }
        self.configs = {name: tomllib.loads(path.read_text()) for name, path in self.config_paths.items()}
        self.tables = {name: self.create_node_table(name) for name in self.names}
        self.members = set(self.names)
        return self

    def create_node_table(self, name):
        """Translates the lab's configuration. Both ends of a radio need one name for it."""
        config = self.configs[name]
        own_entry = next(peer for peer in self.configs[config["peer"][0]["name"]]["peer"] if peer["name"] == name)
        endpoints = {
            path["link"]: path["endpoint"]
            for other in self.configs.values()
            for peer in other["peer"]
            if peer["name"] == name
            for path in peer["paths"]
            if "endpoint" in path
        }
        peers_by_link = {path["link"]: peer["name"] for peer in config["peer"] for path in peer["paths"]}
        links = []
        for link in config["link"]:
            if link["type"] == "serial":
                links.append(link | {"name": f"radio-{peers_by_link[link['name']] if name == POST else name}"})
            else:
                links.append(link | ({"endpoint": endpoints[link["name"]]} if link["name"] in endpoints else {}))
        peers = [peer["name"] for peer in config["peer"]]
        return config["node"] | {"public_key": own_entry["public_key"], "links": links, "peers": peers}

    def sign_roster(self):
        """Returns the path of a copy of the new roster."""
        nodes = [
            table | {"peers": [peer for peer in table["peers"] if peer in self.members]}
            for name, table in self.tables.items()
            if name in self.members
        ]
        shared_tables = {key: self.configs[POST][key] for key in ("rule", "bulk")}
        (self.files / "fleet.toml").write_text(format_document({"node": nodes} | shared_tables))
        version = json.loads(run_program(KESTREL, "fleet", "--json", self.files / "fleet.toml").stdout)[
            "roster_version"
        ]
        return Path(shutil.copy(self.files / "nodes/roster.toml", self.files / f"roster-{version}.toml"))

    def install_config(self, name, directory):
        shutil.copy(directory / "roster.toml", self.config_paths[name].parent)
        shutil.copy(directory / "kestrel.toml", self.config_paths[name])

    def reload_daemon(self, name):
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(self.configs[name]["node"]["control_socket"])
            process_id = struct.unpack("3i", client.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        os.kill(process_id, signal.SIGHUP)

    def start_daemon(self, name, *options):
        self.run_command("start", *options, name)
        wait_until(lambda: self.run_kestrel(name, "status", check=False).returncode == 0, f"{name} did not start")

    def run_kestrel(self, name, *arguments, check=True):
        return run_program(KESTREL, "--socket", self.configs[name]["node"]["control_socket"], *arguments, check=check)

    def get_json(self, name, target):
        connection = UnixConnection("localhost")
        connection.socket_path = self.configs[name]["node"]["control_socket"]
        try:
            connection.request("GET", target)
            return json.load(connection.getresponse())
        finally:
            connection.close()

    def get_address(self, name):
        return self.configs[name]["node"]["address"][0].split("/")[0]

    def set_media(self, action, name, media=MEDIA):
        for medium in media:
            self.run_command(action, medium, "--nodes", name)

    def start_program(self, name, script, *arguments):
        command = ("exec", name, "python3", "-uc", script, *arguments)
        return self.start_command(*command, stdout=subprocess.PIPE, text=True)
