package io.epochstore.testcommands;

import io.epochstore.cli.CommandProvider;
import java.util.List;

/** The commands that put load on a cluster. */
public final class TestCommands implements CommandProvider {
    @Override
    public List<Class<?>> getCommands() {
        return List.of(TrainCommand.class, DemoCommand.class, BenchCommand.class, VerifyCommands.class);
    }
}
