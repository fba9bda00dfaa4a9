# Build it in the repository's root: docker build --file packaging/Dockerfile --tag nuhaven .
# docs/container.md is the guide.
FROM docker.io/library/rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile dist --locked --package nuhaven && strip target/dist/nuhaven

FROM docker.io/library/debian:bookworm-slim
# Client commands need the root certificates for an HTTPS API. A new volume takes the owner and mode of its directory.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7000 --user-group --home-dir /var/lib/nuhaven --shell /usr/sbin/nologin nuhaven \
    && install --directory --mode 700 --owner nuhaven --group nuhaven /etc/nuhaven /var/lib/nuhaven
COPY --from=build /source/target/dist/nuhaven /usr/bin/nuhaven
COPY LICENSE /usr/share/doc/nuhaven/copyright
USER 7000:7000
WORKDIR /var/lib/nuhaven
ENV NUHAVEN_CONFIG=/etc/nuhaven/nuhaven.toml
VOLUME ["/etc/nuhaven", "/var/lib/nuhaven"]
EXPOSE 7000/udp 7001/tcp
# It checks that the API answers. A node without its quorum is healthy, because a restart would not help it.
HEALTHCHECK --start-period=60s CMD ["nuhaven", "status"]
ENTRYPOINT ["nuhaven"]
CMD ["run"]
