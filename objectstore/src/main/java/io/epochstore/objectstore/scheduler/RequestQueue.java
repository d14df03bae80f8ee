package io.epochstore.objectstore.scheduler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The order in which waiting requests are sent. Not thread-safe.
 *
 * <p>Classes are served by deficit round robin, and within a round by priority. Within a class, tenants take turns; within
 * a tenant, sessions do; and a session's oldest request is first. A session whose attempt has failed keeps its turn, or a run
 * of failures would cost it a whole round each. Reads and writes queue separately, since the store may
 * limit only one of them.
 */
final class RequestQueue {
    /** The credit that appends can save up, so that the log PUTs of one tick leave together. */
    private static final double MAX_APPEND_CREDIT = 32;

    private static final Comparator<Request<?>> OLDEST_FIRST = Comparator.comparingLong(request -> request.sequence);

    private final Map<RequestClass, ClassQueue> readQueues = new EnumMap<>(RequestClass.class);
    private final Map<RequestClass, ClassQueue> writeQueues = new EnumMap<>(RequestClass.class);
    private final List<ClassQueue> queuesByPriority = new ArrayList<>();
    private int requestCount;
    private int appendCount;

    RequestQueue() {
        for (RequestClass requestClass : RequestClass.values()) {
            for (Map<RequestClass, ClassQueue> queues : List.of(readQueues, writeQueues)) {
                queuesByPriority.add(queues.computeIfAbsent(requestClass, ClassQueue::new));
            }
        }
    }

    int getRequestCount() {
        return requestCount;
    }

    /** Returns the age of the next log PUT or permit, or 0 if none waits. */
    long getAppendWaitNanos(long nowNanos) {
        Request<?> request =
                requireNonNull(writeQueues.get(RequestClass.APPEND)).findRequest(_ -> true);
        return request == null ? 0 : nowNanos - request.submitNanos;
    }

    /** Returns the number of sessions in which a create of an append or a takeover waits, or a permit has waited for long. */
    int countBackloggedSessions(long nowNanos) {
        ClassQueue queue = requireNonNull(writeQueues.get(RequestClass.APPEND));
        int sessionCount = 0;
        for (var sessions : queue.tenants.values()) {
            sessionCount += sessions.size();
        }
        for (Request<?> permit : queue.permits) {
            if (nowNanos - permit.submitNanos < RateLimit.APPEND_WAIT_NANOS) {
                break;
            }
            sessionCount += queue.hasRequestOf(permit.session) ? 0 : 1;
        }
        return sessionCount;
    }

    void addRequest(Request<?> request) {
        getQueue(request).addRequest(request);
        requestCount++;
        appendCount += request.isForAppend() ? 1 : 0;
    }

    /** Removes {@code request}, whose effective class must be the one with which it was added. */
    void removeRequest(Request<?> request) {
        getQueue(request).removeRequest(request);
        requestCount--;
        appendCount -= request.isForAppend() ? 1 : 0;
    }

    /** Charges the class of {@code request} for an attempt, and ends the turn of its tenant and session. */
    void chargeRequest(Request<?> request) {
        ClassQueue queue = getQueue(request);
        queue.credit -= request.getCost();
        queue.endTurn(request);
    }

    /** Returns the next request that {@code limits} allow, without removing it. */
    @Nullable
    Request<?> selectRequest(BucketLimits limits) {
        while (requestCount > 0 && limits.getFreeConnectionCount() > 0) {
            boolean readsNeedCredit = false;
            boolean writesNeedCredit = false;
            for (ClassQueue queue : queuesByPriority) {
                Request<?> request = queue.findRequest(session -> limits.hasConnectionFor(session, queue.requestClass));
                if (request != null && limits.canStart(request, appendCount > 0)) {
                    if (queue.credit > 0) {
                        return request;
                    }
                    readsNeedCredit |= !request.isWrite();
                    writesNeedCredit |= request.isWrite();
                }
            }
            if (readsNeedCredit) {
                readQueues.values().forEach(ClassQueue::startRound);
            }
            if (writesNeedCredit) {
                writeQueues.values().forEach(ClassQueue::startRound);
            } else if (!readsNeedCredit) {
                break;
            }
        }
        return null;
    }

    private ClassQueue getQueue(Request<?> request) {
        return requireNonNull((request.isWrite() ? writeQueues : readQueues).get(request.getEffectiveClass()));
    }

    /** The reads or the writes of one class. */
    private static final class ClassQueue {
        private final RequestClass requestClass;
        private final double maxCredit;
        private final SequencedMap<String, SequencedMap<StoreSession, NavigableSet<Request<?>>>> tenants =
                new LinkedHashMap<>();

        /** Served last, since a new log chunk cannot commit before those that are already encoded. */
        private final SequencedSet<Request<?>> permits = new LinkedHashSet<>();

        private double credit;

        ClassQueue(RequestClass requestClass) {
            this.requestClass = requestClass;
            maxCredit = requestClass == RequestClass.APPEND ? MAX_APPEND_CREDIT : requestClass.weight;
        }

        void startRound() {
            credit = Math.min(maxCredit, credit + requestClass.weight);
        }

        /** Returns the request whose turn it is, among those of the sessions that are {@code isEligible}. */
        @Nullable
        Request<?> findRequest(Predicate<StoreSession> isEligible) {
            for (var sessions : tenants.values()) {
                for (var entry : sessions.entrySet()) {
                    if (isEligible.test(entry.getKey())) {
                        return entry.getValue().first();
                    }
                }
            }
            for (Request<?> permit : permits) {
                if (isEligible.test(permit.session)) {
                    return permit;
                }
            }
            return null;
        }

        /** Permits do not count. */
        boolean hasRequestOf(StoreSession session) {
            return tenants.values().stream().anyMatch(sessions -> sessions.containsKey(session));
        }

        void addRequest(Request<?> request) {
            if (request instanceof Request.Permit) {
                permits.add(request);
                return;
            }
            var sessions = tenants.computeIfAbsent(request.tag.tenant(), _ -> new LinkedHashMap<>());
            var requests = sessions.computeIfAbsent(request.session, _ -> new TreeSet<>(OLDEST_FIRST));
            requests.add(request);
            if (request.failureCount > 0) {
                sessions.putFirst(request.session, requests);
            }
        }

        void removeRequest(Request<?> request) {
            if (request instanceof Request.Permit) {
                permits.remove(request);
                return;
            }
            var sessions = requireNonNull(tenants.get(request.tag.tenant()));
            var requests = requireNonNull(sessions.get(request.session));
            requests.remove(request);
            if (requests.isEmpty()) {
                sessions.remove(request.session);
            }
            if (sessions.isEmpty()) {
                tenants.remove(request.tag.tenant());
            }
        }

        void endTurn(Request<?> request) {
            var sessions = tenants.get(request.tag.tenant());
            if (sessions != null) {
                tenants.putLast(request.tag.tenant(), sessions);
                var requests = sessions.get(request.session);
                if (requests != null) {
                    sessions.putLast(request.session, requests);
                }
            }
        }
    }
}
