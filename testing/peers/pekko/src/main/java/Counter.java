import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.cluster.sharding.typed.javadsl.ClusterSharding;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityContext;
import org.apache.pekko.cluster.sharding.typed.javadsl.EntityTypeKey;
import org.apache.pekko.persistence.typed.PersistenceId;
import org.apache.pekko.persistence.typed.javadsl.CommandHandler;
import org.apache.pekko.persistence.typed.javadsl.EventHandler;
import org.apache.pekko.persistence.typed.javadsl.EventSourcedBehavior;
import org.apache.pekko.persistence.typed.javadsl.RetentionCriteria;

/** An entity that counts its messages and keeps the last one's text. It answers once the event is stored. */
public final class Counter extends EventSourcedBehavior<Counter.Add, Counter.Added, Counter.State> {
  static final EntityTypeKey<Add> KEY = EntityTypeKey.create(Add.class, "counter");

  public interface Cbor {}

  public record Add(long seq, String text, ActorRef<Long> replyTo) implements Cbor {}

  public record Added(long seq, String text) implements Cbor {}

  public record State(long count, long lastSeq, String text) implements Cbor {}

  private final Runnable passivate;
  private final boolean isForWarmUp;

  Counter(EntityContext<Add> entity, ActorRef<Add> self) {
    super(PersistenceId.of(KEY.name(), entity.getEntityId()));
    passivate = () -> entity.getShard().tell(new ClusterSharding.Passivate<>(self));
    isForWarmUp = entity.getEntityId().startsWith("warm-up");
  }

  @Override
  public State emptyState() {
    return new State(0, 0, "");
  }

  /** Pekko delivers at most once, so senders retry, and the entity has to recognize a repeat itself. */
  @Override
  public CommandHandler<Add, Added, State> commandHandler() {
    return (state, add) -> {
      if (add.seq <= state.lastSeq) return Effect().reply(add.replyTo, state.count);
      // A handoff stops entities and recovers them from the database, so the JVM should have compiled that too.
      if (isForWarmUp && add.seq % 20 == 0) passivate.run();
      return Effect().persist(new Added(add.seq, add.text)).thenReply(add.replyTo, State::count);
    };
  }

  @Override
  public EventHandler<State, Added> eventHandler() {
    return (state, added) -> new State(state.count + 1, added.seq, added.text);
  }

  @Override
  public RetentionCriteria retentionCriteria() {
    return RetentionCriteria.snapshotEvery(100, 2);
  }
}
