# Building without Linux or protoc

A game written as a new user would write it could not even run its unit tests on another system. The library pulled in the whole node, with
`TCP_REPAIR`, `timerfd`, direct IO and s2n-tls, and its etcd client ran `protoc` in a build script.

## protoc

- **Putting etcd behind a feature** would have been the smallest change. But the feature would be on by default, or every cluster's build would
  have to name it, and so a newcomer on Linux would still meet the error.
- **Writing the messages out** was chosen. The directory makes four calls, and their messages are about 200 lines of `prost` derives over `tonic`.
  The directory's 19 tests, twelve of them against a real etcd, passed unchanged. They and the lab still use the `etcd-client` crate to look at etcd,
  so the field numbers are checked by code that doesn't share them.

## Linux

A feature, `linux`, is on by default and does nothing on other systems. Switching it off on Linux gives the code that other systems get, so
`make test` can run that code. A `--cfg` flag would have done the same, but it rebuilds every dependency.

A separate small server for development was not built: it would have been a second driver, whose behaviour could drift from the real one.
So development mode is the real node, with stand-ins for five parts: doors, clients' TLS, direct IO, the timer, and what the watchdog asks the kernel.

One difference is not in any type. On Linux the edge takes a short read or write to mean that the socket is empty or full, which saves a system
call. `mio` promises a new event only after `WouldBlock`, and on Windows it means that. So the portable build goes on until `WouldBlock`.

## Other targets

These commands used Debian's `rustc-web` and `rust-web-src`. With rustup, `rustup target add` replaces the first line and `-Zbuild-std`.

```sh
export RUSTC=/usr/bin/rustc RUSTC_BOOTSTRAP=1

# Needs gcc-mingw-w64-x86-64, nasm and wine64.
CARGO_TARGET_X86_64_PC_WINDOWS_GNU_RUNNER=wine cargo test -Zbuild-std --target x86_64-pc-windows-gnu -p decant -p decant-testing --tests

# No C compiler for macOS was at hand, so `true` stands in for it, and only the Rust is checked.
CC_aarch64_apple_darwin=true AR_aarch64_apple_darwin=true cargo check -Zbuild-std --target aarch64-apple-darwin -p decant
```

Wine 8 lacks `bcryptprimitives.dll`, from which Rust takes random numbers. A DLL with one function, `ProcessPrng`, that calls
`SystemFunction036` was put beside the test programs.

Running under Wine found what no check on Linux could: the folder store failed at its first deletion, because its library looks for the root of
all paths, and Windows has none. So run these commands again when a node gains code that touches files or sockets.
