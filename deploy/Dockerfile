# Build from the repository root: docker build -f deploy/Dockerfile -t reelstore .
#
# Bind-mount a directory of the host's tmpfs at /run/reelstore. The high-water mark then survives the restart and the
# replacement of the container, and not a reboot of the host. Docker's --tmpfs and /dev/shm are emptied at each restart
# of the container, which is safe but hides a restore of a disk image. Without any mount the server refuses to start.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-X github.com/reelhouse/reelstore/internal/base/version.release=$VERSION" \
        -o /reelstore ./cmd/reelstore \
    && mkdir -p /state/run/reelstore /state/var/lib/reelstore

FROM scratch
COPY --from=build /reelstore /usr/local/bin/reelstore
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=7400:7400 /state/ /
USER 7400:7400
VOLUME /var/lib/reelstore
EXPOSE 7400 7401 7402
ENTRYPOINT ["/usr/local/bin/reelstore"]
CMD ["server", "--config", "/etc/reelstore/reelstore.toml", "--data-dir", "/var/lib/reelstore", "--mark-dir", "/run/reelstore"]
