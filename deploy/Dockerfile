# After `mvn package`: docker build --file deploy/Dockerfile --tag epochstore:0.3.0 cli/target
FROM eclipse-temurin:25-jre

ARG VERSION=0.3.0
ADD epochstore-${VERSION}.tar.gz /opt/
ENV PATH=/opt/epochstore-${VERSION}/bin:$PATH

# The AOT caches are specific to this image's JVM.
RUN epochstore train

USER 10001:10001
EXPOSE 7400 7480

# The launcher replaces itself with the JVM, which therefore receives SIGTERM and drains.
ENTRYPOINT ["epochstore"]
CMD ["node"]
