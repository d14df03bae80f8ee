package io.epochstore.harness.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochstore.harness.fleet.Member.Role;
import io.epochstore.harness.workload.Workloads;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostListTest {
    @Test
    void membersOfOneHostGetDistinctPorts() {
        HostList hosts = HostList.parseLines(
                List.of("\uFEFF# machines", "A\tNode, zookeeper  # first", "", "b node", "a node"), 7400);

        assertThat(hosts.members())
                .containsExactly(
                        new Member(Role.NODE, 0, "a", 7400),
                        new Member(Role.ZOOKEEPER, 0, "a", 7403),
                        new Member(Role.NODE, 1, "b", 7400),
                        new Member(Role.NODE, 2, "a", 7406));
        assertThat(hosts.getFirstMembers()).map(Member::getName).containsExactly("node-0", "node-1");
    }

    @ParameterizedTest
    @CsvSource({
        "a, line 1 of the host list has no role",
        "a nodes, has the role 'nodes'",
        "a node, '0 members with the role controller, but the workload needs 1'"
    })
    void unusableListIsRefusedWithItsCause(String line, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        HostList.parseLines(List.of(line), 7400).checkRoles(Workloads.createWorkload("'seed': 1")))
                .withMessageContaining(expectedMessage);
    }

    @Test
    void stealIsAShareOfAllTicksWithoutGuestTime() {
        CpuTimes start = CpuTimes.parseLine("cpu  100 0 50 800 0 0 0 50 7 0");
        CpuTimes end = CpuTimes.parseLine("cpu  200 0 100 900 0 0 0 100 90 0");

        assertThat(end.computeStealPercent(start)).isEqualTo(16.7);
    }
}
