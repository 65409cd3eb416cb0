# From the top of an unpacked release archive: docker build -f deploy/kubernetes/Dockerfile -t IMAGE .
FROM eclipse-temurin:25-jre
COPY . /opt/lantern
ENV PATH=/opt/lantern:$PATH
# A new Compose volume takes the owner of the folder that it covers.
RUN lantern prepare && install -d -o 10001 /data /guard
USER 10001
ENTRYPOINT ["/opt/lantern/lantern"]
