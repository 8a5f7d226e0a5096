package dev.waypost.server.tracker;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_ACCEPTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.problem.Problem;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttIdentifierRejectedException;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.StringProperty;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.internal.net.NetSocketInternal;
import java.time.Duration;
import java.util.Collections;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One MQTT connection: signing in, and the packets that are not publications. The password is the
/// key. Nothing is kept between connections, since a repeated position is harmless. Runs on the
/// socket's event loop.
final class MqttSession {
  private static final Duration CONNECT_WAIT = Duration.ofSeconds(10);
  private static final Duration REFUSAL_WAIT = Duration.ofSeconds(1);
  private static final short NO_SUBSCRIPTION_EXISTED = 0x11;

  private final NetSocketInternal socket;
  private final Context context;
  private final Authenticator keys;
  private final Ingest ingest;
  private final WayIn way;
  private final MqttResumptions resumptions;
  private boolean connecting;
  private long connectTimer;
  private @Nullable MqttPublications publications;

  /// Set from telling a client that its session is present, until it shows how it took that.
  private MqttResumptions.@Nullable Client resuming;

  MqttSession(
      NetSocketInternal socket,
      Context context,
      Authenticator keys,
      Ingest ingest,
      WayIn way,
      MqttResumptions resumptions) {
    this.socket = socket;
    this.context = context;
    this.keys = keys;
    this.ingest = ingest;
    this.way = way;
    this.resumptions = resumptions;
  }

  void start() {
    connectTimer = context.owner().setTimer(CONNECT_WAIT.toMillis(), _ -> socket.close());
    socket.exceptionHandler(_ -> socket.close());
    socket.closeHandler(_ -> settleResumption(client -> resumptions.refused(client, false)));
    socket.messageHandler(
        message -> {
          try {
            if (message instanceof MqttMessage packet) {
              onPacket(packet);
            } else if (publications != null) {
              publications.passOver((MqttFramer.Oversized) message);
            } else {
              socket.close();
            }
          } finally {
            ReferenceCountUtil.release(message);
          }
        });
  }

  private void onPacket(MqttMessage packet) {
    if (packet.decoderResult().isFailure()) {
      onUnreadable(packet.decoderResult().cause());
    } else if (publications != null) {
      settleResumption(
          isComplaint(packet)
              ? client -> resumptions.refused(client, true)
              : resumptions::accepted);
      onSignedIn(packet, publications);
    } else if (!connecting && packet instanceof MqttConnectMessage connect) {
      onConnect(connect);
    } else {
      socket.close();
    }
  }

  /// Mosquitto's bridges try a protocol level of their own first, and fall back only when told to.
  private void onUnreadable(Throwable cause) {
    if (!connecting && cause instanceof MqttUnacceptableProtocolVersionException) {
      refuse(CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
    } else if (!connecting && cause instanceof MqttIdentifierRejectedException) {
      refuse(CONNECTION_REFUSED_IDENTIFIER_REJECTED);
    } else {
      way.refused(String.valueOf(socket.remoteAddress()), "the packet breaks the protocol");
      socket.close();
    }
  }

  /// A DISCONNECT with an error for its reason: those codes have their top bit set.
  private static boolean isComplaint(MqttMessage packet) {
    return packet.fixedHeader().messageType() == MqttMessageType.DISCONNECT
        && packet.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader header
        && header.reasonCode() < 0;
  }

  private void settleResumption(Consumer<MqttResumptions.Client> outcome) {
    if (resuming != null) {
      outcome.accept(resuming);
      resuming = null;
    }
  }

  /// MQTT 3.1 has no flag for it.
  private boolean resumes(MqttConnectMessage connect, Caller caller) {
    var client = new MqttResumptions.Client(caller.keyId(), connect.payload().clientIdentifier());
    if (connect.variableHeader().isCleanSession()
        || connect.variableHeader().version() == MqttVersion.MQTT_3_1.protocolLevel()
        || client.id().isEmpty()
        || !resumptions.isPresent(client)) {
      return false;
    }
    resuming = client;
    context.owner().setTimer(REFUSAL_WAIT.toMillis(), _ -> resuming = null);
    return true;
  }

  private void onSignedIn(MqttMessage packet, MqttPublications publications) {
    switch (packet.fixedHeader().messageType()) {
      case PUBLISH -> publications.add((MqttPublishMessage) packet);
      case PUBREL -> {
        int id = ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId();
        publications.reply(MqttPublications.receipt(MqttMessageType.PUBCOMP, id, false));
      }
      case PINGREQ -> publications.reply(MqttMessage.PINGRESP);
      case SUBSCRIBE -> {
        var subscribe = (MqttSubscribeMessage) packet;
        int topics = subscribe.payload().topicSubscriptions().size();
        publications.reply(
            MqttMessageBuilders.subAck()
                .packetId(subscribe.variableHeader().messageId())
                .addGrantedQoses(
                    Collections.nCopies(topics, MqttQoS.FAILURE).toArray(MqttQoS[]::new))
                .build());
      }
      case UNSUBSCRIBE -> {
        var unsubscribe = (MqttUnsubscribeMessage) packet;
        int topics = unsubscribe.payload().topics().size();
        publications.reply(
            MqttMessageBuilders.unsubAck()
                .packetId(unsubscribe.variableHeader().messageId())
                .addReasonCodes(
                    Collections.nCopies(topics, NO_SUBSCRIPTION_EXISTED).toArray(Short[]::new))
                .build());
      }
      default -> socket.close();
    }
  }

  private void onConnect(MqttConnectMessage connect) {
    connecting = true;
    // A client may publish without waiting for our answer.
    socket.pause();
    byte[] password = connect.payload().passwordInBytes();
    String key = password == null ? "" : new String(password, UTF_8);
    var signIn =
        CompletableFuture.supplyAsync(
            () -> keys.authenticate(key).require(Scope.SEND), Thread.ofVirtual()::start);
    Future.fromCompletionStage(signIn, context)
        .onComplete(
            caller -> accept(connect, caller), failure -> reject(connect, Problem.of(failure)));
  }

  private void accept(MqttConnectMessage connect, Caller caller) {
    context.owner().cancelTimer(connectTimer);
    var properties = new MqttProperties();
    properties.add(
        new IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, MessageFormat.MAX_MESSAGE_BYTES));
    properties.add(
        new IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, MqttPublications.MAX_WAITING));
    if (connect.payload().clientIdentifier().isEmpty()) {
      properties.add(
          new StringProperty(
              MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, UUID.randomUUID().toString()));
    }
    int keepAliveSeconds = connect.variableHeader().keepAliveTimeSeconds();
    if (keepAliveSeconds > 0 && socket.channelHandlerContext().channel().isActive()) {
      socket
          .channelHandlerContext()
          .pipeline()
          .addFirst(new ReadTimeoutHandler(Math.ceilDiv(keepAliveSeconds * 3, 2)));
    }
    publications = new MqttPublications(socket, context, caller, keys, ingest, way);
    socket.writeMessage(
        MqttMessageBuilders.connAck()
            .returnCode(CONNECTION_ACCEPTED)
            .sessionPresent(resumes(connect, caller))
            .properties(properties)
            .build());
    socket.resume();
  }

  private void reject(MqttConnectMessage connect, Problem problem) {
    boolean five = connect.variableHeader().version() == MqttVersion.MQTT_5.protocolLevel();
    var unavailable =
        five ? CONNECTION_REFUSED_SERVER_UNAVAILABLE_5 : CONNECTION_REFUSED_SERVER_UNAVAILABLE;
    var unauthorised =
        five ? CONNECTION_REFUSED_NOT_AUTHORIZED_5 : CONNECTION_REFUSED_NOT_AUTHORIZED;
    refuse(problem.isTransient() ? unavailable : unauthorised);
  }

  private void refuse(MqttConnectReturnCode code) {
    socket
        .writeMessage(MqttMessageBuilders.connAck().returnCode(code).build())
        .onComplete(_ -> socket.close());
  }
}
