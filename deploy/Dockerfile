# From the repository's root: make dist && docker build --file deploy/Dockerfile --tag ledgerline target/dist
FROM debian:stable-slim
COPY ledgerline_*.deb /tmp/
# The chart runs the nodes under this number, and restarts them with kubectl.
RUN useradd --system --uid 999 ledgerline \
    && apt-get update && apt-get install --yes --no-install-recommends ca-certificates kubectl /tmp/ledgerline_*.deb \
    && rm -r /tmp/*.deb /var/lib/apt/lists/* \
    && install -d --owner ledgerline /var/lib/ledgerline
USER 999
VOLUME /var/lib/ledgerline
EXPOSE 6650 8080
ENTRYPOINT ["ledgerline"]
CMD ["standalone", "--dir", "/var/lib/ledgerline/standalone", "--insecure"]
