# The build context is the folder of an unpacked release archive. See docs/operating/kubernetes.md.
FROM eclipse-temurin:25-jdk
RUN groupadd --gid 7400 waypost \
    && useradd --uid 7400 --gid 7400 --no-create-home --home-dir /var/lib/waypost waypost \
    && install -d -o waypost -g waypost -m 700 /var/lib/waypost
COPY waypost waypost.jar LICENSE /opt/waypost/
ENV PATH=/opt/waypost:$PATH
# By number, or Kubernetes cannot tell that it is not root.
USER 7400:7400
EXPOSE 7400 7401 7402 7403
ENTRYPOINT ["/opt/waypost/waypost"]
CMD ["--help"]
