# An image of a game, with the `decant` command of the same version. ../README.md says what was tested.
#
# Build it in the game's folder. GAME is the name of the game's program:
#   docker build -f PATH/TO/THIS/Dockerfile --build-arg GAME=my-game -t my-game:1 .
# Docker sees only that folder. So depend on Decant by git, or by a path to a clone within the folder.
FROM rust:1-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends jq
WORKDIR /source
COPY . .
ARG GAME=arcade
RUN export CARGO_TARGET_DIR="$PWD/target" \
 && cargo build --release --locked --bin "$GAME" \
 && decant=$(cargo metadata --locked --format-version 1 | jq -er '.packages[] | select(.name == "decant").manifest_path') \
 && cargo build --release --locked --manifest-path "${decant%/*}/../cli/Cargo.toml" \
 && install -D -s "target/release/$GAME" out/game \
 && install -D -s target/release/decant out/decant

FROM debian:bookworm-slim
# The authorities are for an object store that is reached over HTTPS, and `nft` is for a front.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates nftables \
 && rm -rf /var/lib/apt/lists/*
RUN useradd --system --uid 10001 decant && install -d -o decant /var/lib/decant
COPY --from=build /source/out/ /usr/local/bin/
USER 10001
VOLUME /var/lib/decant
EXPOSE 7400 7443 7480
# The game is process 1, so that it gets SIGTERM and drains. Run it with --stop-timeout 120.
CMD ["game", "--supervised", "--config", "/etc/decant/node.toml"]
