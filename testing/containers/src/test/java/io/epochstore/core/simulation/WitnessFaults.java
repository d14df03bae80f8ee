package io.epochstore.core.simulation;

import io.epochstore.core.witness.SimulatedWitness;
import io.epochstore.core.witness.SimulatedWitness.Condition;
import io.epochstore.core.witness.Witness;
import io.epochstore.core.witness.WitnessStore.Register;
import io.epochstore.runtime.Environment;
import io.epochstore.simulator.RandomChoices;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The witness of a run. Half of the runs have none, so that it cannot hide a defect in the store's rules. In a quarter it
 * fails and loses its data. In the others it is reliable, and the store loses objects that only the witness makes up for.
 */
final class WitnessFaults {
    private static final int STEPS_PER_FAULT = 30;

    /** In about half of the runs, the nodes are each other's peers. */
    private static final int MEMBER_COUNT = 3;

    private final SimulatedWitness witness = new SimulatedWitness();
    private final RandomChoices choices;
    private final boolean present;
    private final boolean reliable;
    private Map<Integer, Register> backup = Map.of();
    private boolean hasLostData;
    private boolean keepsData;

    WitnessFaults(RandomChoices choices) {
        this.choices = choices;
        present = choices.drawOneIn(2);
        reliable = present && choices.drawOneIn(2);
        Duration writeInterval = Duration.ofMillis(choices.drawMagnitude(1, 40));
        witness.setWriteInterval(writeInterval);
        witness.setMemberCount(writeInterval.toMillis() % 2 == 0 ? MEMBER_COUNT : 0);
    }

    Witness startNode(Environment environment) {
        return present ? witness.startNode(environment) : Witness.NONE;
    }

    boolean isReliable() {
        return reliable;
    }

    /** Returns whether a witness exists and has never lost data. If so, it loses none from now on. */
    boolean tryKeepData() {
        keepsData = present && !hasLostData;
        return keepsData;
    }

    void runStep(History history) {
        if (!present || reliable || !choices.drawOneIn(STEPS_PER_FAULT)) {
            return;
        }
        Condition condition =
                choices.drawOneIn(2) ? Condition.AVAILABLE : choices.drawElement(List.of(Condition.values()));
        witness.setCondition(condition);
        history.countIf(condition != Condition.AVAILABLE, RarePath.WITNESS_UNAVAILABLE);
        if (choices.drawOneIn(4) && !keepsData) {
            hasLostData = true;
            history.getRarePaths().add(RarePath.WITNESS_ROLLED_BACK);
            witness.restoreSnapshot(backup);
        } else if (choices.drawOneIn(2)) {
            backup = witness.takeSnapshot();
        }
    }

    void endFaults() {
        witness.setCondition(Condition.AVAILABLE);
    }
}
