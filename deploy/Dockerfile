# From the root of the repository:
#
#   make binaries
#   docker build --file deploy/Dockerfile --tag churnlog dist
FROM scratch
ARG TARGETARCH
COPY churnlog-linux-$TARGETARCH /usr/bin/churnlog

# The image has no mkdir. WORKDIR creates a directory that belongs to the current user.
USER 65532:65532
WORKDIR /tmp
WORKDIR /var/lib/churnlog
VOLUME /var/lib/churnlog

ENV CHURNLOG_KAFKA_LISTEN=:9092 CHURNLOG_PEER_LISTEN=:9093 CHURNLOG_ADMIN_LISTEN=:9094
EXPOSE 9092 9093 9094
# A container that stops loses its runtime directory, so it writes a shutdown record.
STOPSIGNAL SIGUSR1
ENTRYPOINT ["/usr/bin/churnlog"]
CMD ["serve", "--data-dir", "/var/lib/churnlog"]
