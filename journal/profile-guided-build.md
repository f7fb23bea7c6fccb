# A build that follows a profile

**Verdict.** `make build` compiles each crate as one unit, by a profile that is committed. That takes about a fifth off a lane's own code, or 1.5 to 3 µs a message. **This stands.** Record the profile again, with `make profile`, after changing the path of a message.

## The problem

A message costs its lane 8 to 10 µs of our own code, where the floor needs 1.3. The profile has no peak: it is some 150 small functions, and the kernel's work between two turns leaves them cold.

## The options

| Option | Verdict |
|---|---|
| Record a profile in every build | Not built. It is always fresh, but needs LLVM's tools and a cluster, and more than doubles the build's time. |
| Commit a profile, and pass it in `RUSTFLAGS` | Tried first. Nearly all of a lane's code is compiled in the crate `broker`, whose symbols hold a hash of all its dependencies. One new dependency anywhere would void the profile, and nothing would say so. |
| **Commit a profile, and have a wrapper give symbols only the package's name and version** | Chosen. Only a function that has changed loses its counts. |
| Keep the counts of every function | 2.9 MB, and whatever the training has missed, such as a takeover, would be compiled for size. Only busy functions are kept, in 1.1 MB. |

## What it gained

Three clusters side by side on a busy machine, at 100,000 messages a second, twice. These are µs of the lanes' own code. The first two builds kept frame pointers, which flatters the third a little.

| Build | |
|---|---|
| Before | 9.4, 10.4 |
| Connections and their buffers prefetched | 7.7, 9.0 |
| One unit and a profile, without that | 6.3, 7.3 |

On an idle EPYC near 250,000 a second, both together took it from 8.2 µs to 6.4. **The wrong guess** was that they would add up: what is left is mostly waiting for memory.
The build takes three minutes on 32 cores. A single unit without a profile was not measured.
