"""The command line, input and events that the Python drivers share; see ../README.md."""

import json
import os
import sys
import threading
from collections.abc import Callable, Iterator

Settings = dict[str, object]


def print_event(event: str) -> None:
    """Print event with one write, because clients call back on several threads."""
    os.write(sys.stdout.fileno(), event.replace("\n", " ").encode() + b"\n")


def print_record(kind: str, key: bytes, partition: int, offset: int) -> None:
    print_event(f"{kind} {key.decode()} {partition} {offset}")


def print_failure(error: object) -> None:
    print_event(f"failed {error!r}")


def read_records() -> Iterator[tuple[bytes, bytes]]:
    for line in sys.stdin.buffer:
        key, value = line.split()
        yield key, value


def exit_at_end_of_input() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def parse_settings(arguments: list[str]) -> Settings:
    pairs = (argument.split("=") for argument in arguments)
    return {name: json.loads(value) for name, value in pairs}


def run_driver(
    version: str,
    produce: Callable[[Settings], None],
    consume: Callable[[], None],
    transform: Callable[[str], None] | None = None,
) -> None:
    try:
        match sys.argv[1:]:
            case ["version"]:
                print(version)
            case ["produce", *settings]:
                produce(parse_settings(settings))
            case ["consume"]:
                threading.Thread(target=exit_at_end_of_input, daemon=True).start()
                consume()
            case ["transform", transactional_id] if transform is not None:
                transform(transactional_id)
            case arguments:
                raise ValueError(f"expected version, produce, consume or transform, actual {arguments}")
    except Exception as error:
        print_failure(error)
        raise
