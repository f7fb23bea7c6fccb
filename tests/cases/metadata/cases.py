"""Cases about etcd, restores, the catalogue and policies."""

import os

import accepted
import catalogue
import many_topics
import restores
import store
from harness import by_name

# Some cases call etcd's JSON API.
os.environ["ETCD_ENABLE_GRPC_GATEWAY"] = "true"

SECONDS = 280
CASES = by_name(*store.CASES, *catalogue.CASES, *many_topics.CASES, *restores.CASES, *accepted.CASES)
