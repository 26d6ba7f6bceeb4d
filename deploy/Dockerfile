# Build from the root of the repository: docker build -f deploy/Dockerfile -t ecstore .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN scripts/build-release && mkdir /release /data && tar -xf dist/*.tar.gz -C /release --strip-components 1

FROM scratch
COPY --from=build /release/ecstore /ecstore
COPY --from=build /release/LICENSE /licenses/ecstore/LICENSE
COPY --from=build /release/licenses /licenses
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
VOLUME /data
ENTRYPOINT ["/ecstore"]
