# The image for nodes and gateways. Build it at the root of this repository.
ARG BUILDER=docker.io/library/python:3.13-bookworm
ARG BASE=docker.io/library/python:3.13-slim-bookworm

FROM $BUILDER AS build
COPY pyproject.toml README.md requirements/dev.txt /source/
COPY src /source/src
RUN python3 -m venv /opt/keel \
    && grep -o '^[a-z][^ ]*==[^\\]*' /source/dev.txt > /source/versions.txt \
    && /opt/keel/bin/pip install --no-cache-dir --constraint /source/versions.txt /source

FROM $BASE
COPY --from=build /opt/keel /opt/keel
USER 10000:10000
ENTRYPOINT ["/opt/keel/bin/keel"]
