# Tested: see ../README.md. This file has not been built by Docker.
# From the repository's root: docker build -f deploy/docker/Dockerfile -t arcade .
FROM rust:1-bookworm AS build
WORKDIR /source
COPY . .
ARG GAME=arcade
RUN cargo build --release --locked -p "$GAME" -p decant-cli \
 && install -D -s "target/release/$GAME" /out/game \
 && install -D -s target/release/decant /out/decant

FROM debian:bookworm-slim
# The authorities are for an object store that is reached over HTTPS.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates \
 && rm -rf /var/lib/apt/lists/*
RUN useradd --system --uid 10001 decant && install -d -o decant /var/lib/decant
COPY --from=build /out/ /usr/local/bin/
USER 10001
VOLUME /var/lib/decant
EXPOSE 7400 7443 7480
# The game is process 1, so that it gets SIGTERM and drains. Run it with --stop-timeout 120.
CMD ["game", "--supervised", "--config", "/etc/decant/node.toml"]
