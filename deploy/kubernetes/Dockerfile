# From the top of an unpacked release archive: docker build -f deploy/kubernetes/Dockerfile -t lantern:VERSION .
FROM eclipse-temurin:25-jre
COPY . /opt/lantern
RUN /opt/lantern/lantern prepare
USER 10001
ENTRYPOINT ["/opt/lantern/lantern"]
