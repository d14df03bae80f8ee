package io.epochstore.core.write.command;

import static java.util.Objects.requireNonNull;

import io.epochstore.core.api.ContainerException;
import io.epochstore.core.format.log.LogOperation;
import io.epochstore.core.format.metadata.RuleSet;
import io.epochstore.core.state.segment.NodeRuleCache;
import io.epochstore.core.state.segment.Snapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's access to the container's rules, including uncommitted changes. Confined to the epoch's executor.
 *
 * <p>A set of rules can be far larger than the charge of a command, so none is retained while commands wait. It comes from the
 * node's cache, or is loaded, when a command that needs it is next.
 */
final class RuleCache {
    private static final long UNKNOWN_VERSION = 0;

    private record Change(LogOperation.ChangeRule operation, long commandSerial) {}

    private final NodeRuleCache.EpochRules cache;
    /** The serials of the queued commands that need the rules, in ascending order. */
    private final Deque<Long> dependentSerials = new ArrayDeque<>();
    /** Oldest first. */
    private final Deque<Change> uncommittedChanges = new ArrayDeque<>();

    private long version = UNKNOWN_VERSION;
    /** Null except while commands are applied. */
    private @Nullable RuleSet current;
    /** The failure of the latest load, which applies to the commands up to {@link #lastFailedSerial}. */
    private @Nullable ContainerException loadFailure;

    private long lastFailedSerial;

    RuleCache(NodeRuleCache.EpochRules cache) {
        this.cache = cache;
    }

    /** States that the command {@code commandSerial} calls {@link #getRules}. */
    void pinRules(long commandSerial) {
        dependentSerials.addLast(commandSerial);
    }

    /** Call it when the queued commands are withdrawn. */
    void unpinRules() {
        dependentSerials.clear();
    }

    /** Returns false if the command {@code commandSerial}, which is next, must wait for a load. */
    boolean tryPrepareCommand(long commandSerial) {
        if (dependentSerials.isEmpty() || dependentSerials.getFirst() != commandSerial) {
            return true;
        }
        if (current == null && version != UNKNOWN_VERSION) {
            current = cache.findRules(version).orElse(null);
        }
        if (current == null && commandSerial > lastFailedSerial) {
            return false;
        }
        while (!dependentSerials.isEmpty() && dependentSerials.getFirst() == commandSerial) {
            dependentSerials.removeFirst();
        }
        return true;
    }

    /** Returns the rules for a prepared command, or throws if they are unreadable. */
    RuleSet getRules() {
        if (current == null) {
            throw requireNonNull(loadFailure, "the command has not pinned the rules");
        }
        return current;
    }

    void applyChanges(List<LogOperation.ChangeRule> changes, long commandSerial) {
        RuleSet previous = getRules();
        cache.removeRules(previous.getVersion());
        setRules(cache.addRules(Snapshot.applyRuleChanges(previous, changes)));
        changes.forEach(change -> uncommittedChanges.addLast(new Change(change, commandSerial)));
    }

    /** Call it after commands have been applied. */
    void releaseRules() {
        current = null;
    }

    /** Keeps the changes that the snapshot of a load that starts afterwards may lack. */
    void removeCommittedChanges(long committedCommandSerial) {
        while (!uncommittedChanges.isEmpty()
                && uncommittedChanges.getFirst().commandSerial() <= committedCommandSerial) {
            uncommittedChanges.removeFirst();
        }
    }

    /** Call it before the load takes its snapshot, and apply no command until the load has ended. */
    Load planLoad() {
        return new Load(uncommittedChanges.stream().map(Change::operation).toList(), dependentSerials.getLast());
    }

    private void setRules(RuleSet rules) {
        current = rules;
        version = rules.getVersion();
    }

    /** One load of the rules, for the commands up to {@code lastSerial}. */
    final class Load {
        private final List<LogOperation.ChangeRule> changes;
        private final long lastSerial;

        private Load(List<LogOperation.ChangeRule> changes, long lastSerial) {
            this.changes = changes;
            this.lastSerial = lastSerial;
        }

        /** Passes the rules after all applied commands to {@code action}, which may wait only for the executor. Thread-safe; blocks. */
        boolean readRules(Snapshot snapshot, Consumer<RuleSet> action) {
            return cache.readRules(snapshot, committed -> {
                List<LogOperation.ChangeRule> laterChanges = changes.stream()
                        .filter(change -> change.version() > committed.getVersion())
                        .toList();
                action.accept(
                        laterChanges.isEmpty()
                                ? committed
                                : cache.addRules(Snapshot.applyRuleChanges(committed, laterChanges)));
                return true;
            });
        }

        void installRules(RuleSet rules) {
            setRules(rules);
        }

        void installFailure(ContainerException failure) {
            loadFailure = failure;
            lastFailedSerial = lastSerial;
        }
    }
}
