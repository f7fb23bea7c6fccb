"""The official Python client, called by the harness as `harness/client.rs` describes."""

import os
import pathlib
import sys
import traceback

import pulsar

from common import LOGGER
from features import Features
from freight import Freight
from newcomers import Newcomers
from stream import Stream


def serve(target):
    for name in sys.stdin:
        try:
            if name.strip() == "?":
                print("ok", *(method for method in vars(type(target)) if not method.startswith("_")))
            else:
                getattr(target, name.strip())()
                print("ok ")
        except Exception as failure:
            traceback.print_exc()
            print("failed", repr(failure))
        sys.stdout.flush()


url, name = sys.argv[1:]
security = {}
if url.startswith("pulsar+ssl:"):
    token = pulsar.AuthenticationToken(pathlib.Path("token").read_text)
    security = dict(authentication=token, tls_trust_certs_file_path="authority.pem", tls_validate_hostname=True)
client = pulsar.Client(url, logger=LOGGER, **security)
serve({"Features": Features, "Freight": Freight, "Newcomers": Newcomers, "Stream": Stream}[name](client))
os._exit(0)
