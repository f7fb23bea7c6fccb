// Marks the root of the module. scripts/provide builds with 3.5.mod or 3.6.mod in its place.
module etcd
