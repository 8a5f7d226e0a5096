package dev.waypost.server.mqtt;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_ACCEPTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.problem.Problem;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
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
import io.netty.handler.codec.mqtt.MqttReasonCodes;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnacceptableProtocolVersionException;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/// One MQTT connection: signing in, and the packets that are not publications. The password is the
/// key. Nothing is kept between connections, since a repeated position is harmless. Runs on the
/// socket's event loop.
final class MqttSession extends SimpleChannelInboundHandler<Object>
    implements MqttFramer.Gate, MqttPublications.Connection {
  private static final Duration CONNECT_WAIT = Duration.ofSeconds(10);

  /// For a client that has none. Half as much again is the silence that every port allows.
  private static final int USUAL_KEEP_ALIVE_SECONDS = 400;

  private static final short NO_SUBSCRIPTION_EXISTED = 0x11;

  /// What the framer may hold of a connection without being charged for it.
  private static final int FREE_BYTES = 2 * MqttFramer.READ_BYTES;

  private final MqttService.Parts parts;
  private final Channel channel;
  private final MqttFramer framer = new MqttFramer(this);
  private final Future<?> connectTimer;
  private boolean connecting;
  private boolean hungUp;
  private @Nullable MqttPublications publications;

  /// Set from telling a client that its session is present, until its next packet.
  private MqttClients.@Nullable Client resuming;

  MqttSession(MqttService.Parts parts, Channel channel) {
    this.parts = parts;
    this.channel = channel;
    connectTimer = after(CONNECT_WAIT, this::hangUp);
  }

  MqttFramer framer() {
    return framer;
  }

  /// We also stop reading from a client that does not read our answers.
  @Override
  public boolean admits(MqttFramer.Run run) {
    if (publications == null) {
      return !connecting;
    }
    if (run.publications() > 0) {
      resuming = null;
    }
    return (channel.isWritable() || !channel.isActive())
        && ((run.publications() == 0 && run.bytes() <= FREE_BYTES) || publications.admits(run));
  }

  @Override
  public void arrived() {
    if (publications != null) {
      publications.arrived();
    }
  }

  @Override
  public void keeps(int unreadBytes) {
    boolean fits =
        publications == null
            ? unreadBytes <= MqttFramer.MAX_CONNECT_BYTES
            : publications.keep(Math.max(0, unreadBytes - FREE_BYTES));
    if (!fits) {
      hangUp();
    }
  }

  @Override
  public boolean lapses(int comeBytes) {
    return publications != null && publications.lapses(Math.max(0, comeBytes - FREE_BYTES));
  }

  @Override
  public void onBrokenPacket() {
    String sender = String.valueOf(channel.remoteAddress());
    String cause = "the packet breaks the protocol";
    if (publications == null) {
      parts.way().refused(sender, cause);
    } else {
      parts.way().causesOf(publications.caller().operator(), sender, new byte[0]).accept(cause);
    }
    hangUp();
  }

  @Override
  public void readOn() {
    framer.pass();
  }

  @Override
  public void write(List<MqttMessage> packets) {
    if (channel.isActive()) {
      for (MqttMessage packet : packets) {
        var _ = channel.write(packet, channel.voidPromise());
      }
      channel.flush();
    }
  }

  @Override
  public void hangUp() {
    hungUp = true;
    framer.stop();
    var _ = channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object message) {
    if (hungUp) {
      return;
    }
    if (message instanceof MqttMessage packet) {
      onPacket(packet);
    } else if (publications != null && message instanceof MqttFramer.Oversized large) {
      publications.add(
          new MqttBatch.Publication(large.topic(), large.qos(), large.packetId(), null));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connectTimer.cancel(false);
    if (publications != null) {
      publications.onClosed();
    }
    context.fireChannelInactive();
  }

  /// A connection that breaks is the client's business.
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      var _ = channel.close();
    } else {
      hangUp();
    }
  }

  private void onPacket(MqttMessage packet) {
    if (packet.decoderResult().isFailure()) {
      onUnreadable(packet.decoderResult().cause());
    } else if (publications != null) {
      if (resuming != null && callsItProtocolError(packet)) {
        parts.clients().rejectedSession(resuming);
      }
      resuming = null;
      onSignedIn(packet, publications);
    } else if (!connecting && packet instanceof MqttConnectMessage connect) {
      onConnect(connect);
    } else {
      hangUp();
    }
  }

  /// Mosquitto's bridges try a protocol level of their own first, and fall back only when told to.
  private void onUnreadable(Throwable cause) {
    if (!connecting && cause instanceof MqttUnacceptableProtocolVersionException) {
      refuse(CONNECTION_REFUSED_UNACCEPTABLE_PROTOCOL_VERSION);
    } else if (!connecting && cause instanceof MqttIdentifierRejectedException) {
      refuse(CONNECTION_REFUSED_IDENTIFIER_REJECTED);
    } else {
      onBrokenPacket();
    }
  }

  private static boolean callsItProtocolError(MqttMessage packet) {
    return packet.fixedHeader().messageType() == MqttMessageType.DISCONNECT
        && packet.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader header
        && header.reasonCode() == MqttReasonCodes.Disconnect.PROTOCOL_ERROR.byteValue();
  }

  private static boolean isFive(MqttConnectMessage connect) {
    return connect.variableHeader().version() == MqttVersion.MQTT_5.protocolLevel();
  }

  /// A client must ask, since "quota exceeded" ends a message, and most would then drop it.
  private static boolean wantsRefusalsAnswered(MqttConnectMessage connect) {
    var asking = new MqttProperties.StringPair("refusals", "answer");
    return connect
        .variableHeader()
        .properties()
        .getProperties(MqttProperties.USER_PROPERTY)
        .stream()
        .anyMatch(property -> asking.equals(property.value()));
  }

  /// MQTT 3.1 has no flag for it, and only MQTT 5 has a client refuse a session.
  private boolean resumes(MqttConnectMessage connect, MqttClients.Client client) {
    if (connect.variableHeader().isCleanSession() || client.id().isEmpty()) {
      return false;
    }
    if (!isFive(connect)) {
      return connect.variableHeader().version() != MqttVersion.MQTT_3_1.protocolLevel();
    }
    resuming = parts.clients().isSessionPresent(client) ? client : null;
    return resuming != null;
  }

  /// A client has one connection at a time (MQTT-3.1.4-2). What an earlier one has read whole is
  /// still saved.
  private void takeOver(MqttClients.Client client, boolean five) {
    MqttMessage farewell =
        MqttMessageBuilders.disconnect()
            .reasonCode(MqttReasonCodes.Disconnect.SESSION_TAKEN_OVER.byteValue())
            .build();
    Runnable takenOver =
        () ->
            channel
                .eventLoop()
                .execute(
                    () -> {
                      write(five ? List.of(farewell) : List.of());
                      var _ = channel.close();
                    });
    parts.clients().connect(client, takenOver);
    var _ = channel.closeFuture().addListener(_ -> parts.clients().disconnect(client, takenOver));
  }

  /// A client's own keep-alive replaces the port's limit on silence. MQTT 5 can tell one that has
  /// none what to use.
  private void keepAlive(MqttConnectMessage connect, MqttProperties answer) {
    int seconds = connect.variableHeader().keepAliveTimeSeconds();
    if (seconds > 0) {
      var _ = channel.pipeline().remove(IdleStateHandler.class);
      channel.pipeline().addFirst(new KeepAlive(seconds));
    } else {
      answer.add(new IntegerProperty(MqttProperties.SERVER_KEEP_ALIVE, USUAL_KEEP_ALIVE_SECONDS));
    }
  }

  private void onSignedIn(MqttMessage packet, MqttPublications publications) {
    switch (packet.fixedHeader().messageType()) {
      case PUBLISH -> {
        var publish = (MqttPublishMessage) packet;
        publications.add(
            new MqttBatch.Publication(
                publish.variableHeader().topicName(),
                publish.fixedHeader().qosLevel(),
                publish.variableHeader().packetId(),
                ByteBufUtil.getBytes(publish.payload())));
      }
      case PUBREL -> {
        int id = ((MqttMessageIdVariableHeader) packet.variableHeader()).messageId();
        reply(publications.release(id));
      }
      case PINGREQ -> reply(MqttMessage.PINGRESP);
      case SUBSCRIBE -> {
        var subscribe = (MqttSubscribeMessage) packet;
        int topics = subscribe.payload().topicSubscriptions().size();
        reply(
            MqttMessageBuilders.subAck()
                .packetId(subscribe.variableHeader().messageId())
                .addGrantedQoses(
                    Collections.nCopies(topics, MqttQoS.FAILURE).toArray(MqttQoS[]::new))
                .build());
      }
      case UNSUBSCRIBE -> {
        var unsubscribe = (MqttUnsubscribeMessage) packet;
        int topics = unsubscribe.payload().topics().size();
        reply(
            MqttMessageBuilders.unsubAck()
                .packetId(unsubscribe.variableHeader().messageId())
                .addReasonCodes(
                    Collections.nCopies(topics, NO_SUBSCRIPTION_EXISTED).toArray(Short[]::new))
                .build());
      }
      default -> hangUp();
    }
  }

  /// Answers at once, out of turn with the publications.
  private void reply(MqttMessage answer) {
    write(List.of(answer));
  }

  private void onConnect(MqttConnectMessage connect) {
    connecting = true;
    if (!isFive(connect)
        && connect.payload().clientIdentifier().isEmpty()
        && !connect.variableHeader().isCleanSession()) {
      refuse(CONNECTION_REFUSED_IDENTIFIER_REJECTED); // MQTT-3.1.3-8
      return;
    }
    byte[] password = connect.payload().passwordInBytes();
    String key = password == null ? "" : new String(password, UTF_8);
    Caller known = parts.keys().recognise(key);
    CompletableFuture<Caller> signIn =
        known != null ? CompletableFuture.completedFuture(known) : parts.keys().signIn(key);
    var _ =
        signIn
            .thenApply(caller -> caller.require(Scope.SEND))
            .whenCompleteAsync(
                (caller, failure) -> {
                  if (failure != null) {
                    reject(connect, Problem.of(failure));
                  } else {
                    accept(connect, caller);
                  }
                },
                known != null ? Runnable::run : channel.eventLoop());
  }

  private void accept(MqttConnectMessage connect, Caller caller) {
    if (!channel.isActive()) {
      return;
    }
    connectTimer.cancel(false);
    var properties = new MqttProperties();
    properties.add(
        new IntegerProperty(MqttProperties.MAXIMUM_PACKET_SIZE, MqttFramer.MAX_PACKET_BYTES));
    properties.add(
        new IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, MqttPublications.MAX_WAITING));
    var client = new MqttClients.Client(caller.keyId(), connect.payload().clientIdentifier());
    if (client.id().isEmpty()) {
      properties.add(
          new StringProperty(
              MqttProperties.ASSIGNED_CLIENT_IDENTIFIER, UUID.randomUUID().toString()));
    } else {
      takeOver(client, isFive(connect));
    }
    keepAlive(connect, properties);
    publications =
        new MqttPublications(parts, channel, this, caller, wantsRefusalsAnswered(connect));
    reply(
        MqttMessageBuilders.connAck()
            .returnCode(CONNECTION_ACCEPTED)
            .sessionPresent(resumes(connect, client))
            .properties(properties)
            .build());
    readOn(); // A client may publish without waiting for our answer.
  }

  private void reject(MqttConnectMessage connect, Problem problem) {
    boolean five = isFive(connect);
    var unavailable =
        five ? CONNECTION_REFUSED_SERVER_UNAVAILABLE_5 : CONNECTION_REFUSED_SERVER_UNAVAILABLE;
    var unauthorised =
        five ? CONNECTION_REFUSED_NOT_AUTHORIZED_5 : CONNECTION_REFUSED_NOT_AUTHORIZED;
    refuse(problem.isTransient() ? unavailable : unauthorised);
  }

  private void refuse(MqttConnectReturnCode code) {
    reply(MqttMessageBuilders.connAck().returnCode(code).build());
    hangUp();
  }

  private Future<?> after(Duration delay, Runnable action) {
    return channel.eventLoop().schedule(action, delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  /// Hangs up on a silent client, unless it is we who have stopped reading.
  private static final class KeepAlive extends ReadTimeoutHandler {
    KeepAlive(int seconds) {
      super(Math.ceilDiv(seconds * 3, 2));
    }

    @Override
    protected void readTimedOut(ChannelHandlerContext context) throws Exception {
      if (context.channel().config().isAutoRead()) {
        super.readTimedOut(context);
      }
    }
  }
}
