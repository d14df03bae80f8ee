package io.epochstore.harness.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstore.harness.fleet.Member.Role;
import io.epochstore.harness.workload.Workload;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** The members of a run, in the order of their file. Each line has a host and its roles; {@code #} starts a comment. */
public record HostList(List<Member> members) {
    private static final Splitter WORDS = Splitter.on(CharMatcher.whitespace().or(CharMatcher.anyOf(",\uFEFF")))
            .omitEmptyStrings();

    public HostList {
        members = List.copyOf(members);
    }

    /** Parses {@code lines}. The members of each host get consecutive ports from {@code firstPort} on. */
    public static HostList parseLines(List<String> lines, int firstPort) {
        List<Member> members = new ArrayList<>();
        Multiset<Role> roles = HashMultiset.create();
        Multiset<String> hosts = HashMultiset.create();
        for (int index = 0; index < lines.size(); index++) {
            List<String> words = WORDS.splitToList(lines.get(index).replaceFirst("#.*", ""));
            checkArgument(words.size() != 1, "line %s of the host list has no role: %s", index + 1, lines.get(index));
            for (String word : words.stream().skip(1).toList()) {
                Role role =
                        Enums.getIfPresent(Role.class, Ascii.toUpperCase(word)).orNull();
                checkArgument(
                        role != null,
                        "line %s of the host list has the role '%s'; expected one of %s",
                        index + 1,
                        word,
                        List.of(Role.values()));
                String host = Ascii.toLowerCase(words.getFirst());
                members.add(
                        new Member(role, roles.add(role, 1), host, firstPort + Member.PORT_COUNT * hosts.add(host, 1)));
            }
        }
        return new HostList(members);
    }

    /** Throws unless the members can run {@code workload}. */
    void checkRoles(Workload workload) {
        checkCount(Role.CONTROLLER, 1, 1);
        checkCount(Role.NODE, workload.nodes(), workload.nodes());
        checkCount(Role.ZOOKEEPER, 1, Integer.MAX_VALUE);
        checkCount(Role.EMULATOR, workload.buckets() + workload.logBuckets(), Integer.MAX_VALUE);
        checkCount(Role.GENERATOR, 1, Integer.MAX_VALUE);
    }

    private void checkCount(Role role, int minCount, int maxCount) {
        int count = getMembers(role).size();
        checkArgument(
                minCount <= count && count <= maxCount,
                "the host list has %s members with the role %s, but the workload needs %s%s",
                count,
                role,
                minCount == maxCount ? "" : "at least ",
                minCount);
    }

    List<Member> getMembers(Role role) {
        return members.stream().filter(member -> member.role() == role).toList();
    }

    /** Returns the members whose host is an address of this machine. */
    List<Member> findLocalMembers() throws IOException {
        List<Member> local = new ArrayList<>();
        for (Member member : members) {
            InetAddress address = InetAddress.getByName(member.host());
            if (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null) {
                local.add(member);
            }
        }
        checkArgument(!local.isEmpty(), "no host in the host list is an address of this machine");
        return local;
    }

    /** Returns the first member of each host. */
    List<Member> getFirstMembers() {
        return members.stream()
                .filter(member -> members.stream()
                        .noneMatch(other -> other.host().equals(member.host()) && other.port() < member.port()))
                .toList();
    }

    List<String> getAddresses(Role role) {
        return getMembers(role).stream().map(Member::getAddress).toList();
    }

    List<URI> getEmulatorEndpoints() {
        return getAddresses(Role.EMULATOR).stream()
                .map(address -> URI.create("http://" + address))
                .toList();
    }

    /** Returns the value of a {@code --store} option for the buckets of {@code servers}, each of which is named after its member. */
    static String formatStoreUri(List<Member> servers) {
        return servers.stream()
                .map(server -> "s3://" + server.getName() + "?endpoint=http://" + server.getAddress())
                .collect(joining(","));
    }
}
