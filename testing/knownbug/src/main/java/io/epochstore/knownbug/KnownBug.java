package io.epochstore.knownbug;

/** Marks an assertion of promised behavior that an open bug fails. */
public final class KnownBug {
    /** Throws {@link AssertionError} if the promise is broken. */
    @FunctionalInterface
    public interface Assertion {
        void verify() throws Exception;
    }

    private KnownBug() {}

    /**
     * Returns only if {@code assertion} throws an {@link AssertionError}. Set-up belongs before this call, so that its failure
     * fails the test.
     *
     * @param journalEntry the name of the bug's file in {@code journal/}, without the extension
     */
    @SuppressWarnings("AssertionFailureIgnored")
    public static void expectFailure(String journalEntry, Assertion assertion) {
        try {
            assertion.verify();
        } catch (AssertionError expected) {
            System.out.println("Expected failure of " + journalEntry + ": " + expected.getMessage());
            return;
        } catch (Exception unexpected) {
            throw new AssertionError("the test of " + journalEntry + " failed outside its assertion", unexpected);
        }
        throw new AssertionError("the test of " + journalEntry
                + " passes; if the bug is fixed, remove expectFailure and the entry in docs/known-issues.md");
    }
}
