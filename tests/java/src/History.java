import java.util.*;
import org.apache.pulsar.client.api.MessageId;
import org.apache.pulsar.client.api.MessageIdAdv;

/** All that clients were told about one topic. It holds each new claim against the earlier ones. */
final class History {
    /** An entry's place in its topic. Two events share one only within a batch. */
    record Position(long ledger, long entry) implements Comparable<Position> {
        static Position of(MessageId id) {
            return new Position(((MessageIdAdv) id).getLedgerId(), ((MessageIdAdv) id).getEntryId());
        }

        @Override
        public int compareTo(Position other) {
            return ledger != other.ledger ? Long.compare(ledger, other.ledger) : Long.compare(entry, other.entry);
        }
    }

    /** The events that one subscriber has got. */
    final class View {
        private final Set<Event> events = new HashSet<>();
        private final Map<Integer, Integer> nextSequence = new HashMap<>();
        private Position last = new Position(-1, -1);

        /** Notes a delivery, and tells whether it was the event's first. */
        boolean add(Event event, MessageId id) {
            synchronized (History.this) {
                locate(event, id);
                return events.add(event);
            }
        }

        /** The same, for a subscriber that is promised order: a first delivery must leave no gap. */
        boolean addInOrder(Event event, MessageId id) {
            synchronized (History.this) {
                if (!add(event, id)) {
                    return false;
                }
                int expected = nextSequence.merge(event.producer(), 1, Integer::sum) - 1;
                Check.that(event.sequence() == expected, event + " came at " + id + " when " + expected + " was next");
                Check.that(last.compareTo(Position.of(id)) <= 0, event + " came at " + id + " after " + last);
                last = Position.of(id);
                return true;
            }
        }

        int size() {
            synchronized (History.this) {
                return events.size();
            }
        }
    }

    private final Map<Event, Position> positions = new HashMap<>();
    private int published;

    synchronized void published(Event event, MessageId id) {
        published++;
        Check.that(Position.of(id).ledger() >= 0, "the receipt of " + event + " names no message");
        locate(event, id);
    }

    synchronized int published() {
        return published;
    }

    /** An event that is ever seen in two places was stored twice, or lost and stored again. */
    private void locate(Event event, MessageId id) {
        Position now = Position.of(id), before = positions.putIfAbsent(event, now);
        Check.that(before == null || before.equals(now), event + " was at " + before + " and is now at " + now);
    }
}
