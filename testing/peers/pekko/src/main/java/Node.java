import com.fasterxml.jackson.databind.ObjectMapper;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import org.apache.pekko.actor.typed.ActorSystem;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.Entity;
import org.apache.pekko.http.javadsl.Http;
import org.apache.pekko.http.javadsl.model.HttpRequest;
import org.apache.pekko.http.javadsl.model.HttpResponse;

/** A node that hosts entities and takes players' requests, as `POST /ENTITY`. SIGTERM makes it leave the cluster. */
public final class Node {
  /** Short, because a message that a handoff drops waits this long for its retry. */
  private static final long FIRST_TIMEOUT_MS = 200;

  private static final long LONGEST_TIMEOUT_MS = 1600;

  private static final ObjectMapper JSON = new ObjectMapper();

  public record Message(long seq, String text) {}

  private final ActorSystem<Void> system = ActorSystem.create(Behaviors.empty(), "peers");
  private final ClusterSharding sharding = ClusterSharding.get(system);

  public static void main(String[] args) {
    new Node().serve();
  }

  private void serve() {
    sharding.init(Entity.of(Counter.KEY, entity -> Behaviors.setup(actor -> new Counter(entity, actor.getSelf()))));
    Cluster.get(system.classicSystem()).registerOnMemberUp((Runnable) () -> System.out.println("Node is up"));
    Http.get(system)
        .newServerAt("0.0.0.0", 8080)
        .bind(this::handle)
        .thenAccept(binding -> binding.addToCoordinatedShutdown(Duration.ofSeconds(10), system));
  }

  private CompletionStage<HttpResponse> handle(HttpRequest request) {
    String entity = request.getUri().path().substring(1);
    return request
        .entity()
        .toStrict(5000, system)
        .thenCompose(body -> ask(entity, parse(body.getData().toArray()), 0))
        .thenApply(count -> HttpResponse.create().withEntity(count.toString()));
  }

  /** Timeouts grow, since a cluster that is slower than a fixed timeout would answer nothing but retries. */
  private CompletionStage<Long> ask(String entity, Message message, long waitedMs) {
    Duration timeout = Duration.ofMillis(Math.min(Math.max(FIRST_TIMEOUT_MS, waitedMs), LONGEST_TIMEOUT_MS));
    return sharding
        .entityRefFor(Counter.KEY, entity)
        .<Long>ask(replyTo -> new Counter.Add(message.seq, message.text, replyTo), timeout)
        .exceptionallyCompose(late -> ask(entity, message, waitedMs + timeout.toMillis()));
  }

  private static Message parse(byte[] body) {
    try {
      return JSON.readValue(body, Message.class);
    } catch (java.io.IOException error) {
      throw new IllegalArgumentException(error);
    }
  }
}
