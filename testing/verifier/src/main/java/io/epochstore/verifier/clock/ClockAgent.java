package io.epochstore.verifier.clock;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A Java agent that applies {@link ClockOffsets} to the clock that containers and the store adapter read. Timers, failure
 * detection and libraries keep the real clocks.
 */
public final class ClockAgent implements ClassFileTransformer {
    private static final String CLOCK_PACKAGE = "io/epochstore/runtime/";
    private static final Set<String> CLOCK_METHODS = Set.of("currentTimeMillis", "nanoTime");

    @SuppressWarnings("NullAway.Init") // premain sets it before any class is transformed.
    private static ClockOffsets offsets;

    private ClockAgent() {}

    /** Writes the agent's jar beside {@code offsetsPath}, and returns the options for a node's JVM. */
    public static List<String> createJvmOptions(Path offsetsPath) throws IOException {
        var manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", ClockAgent.class.getName());
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        ClockAgent.class
                                .getProtectionDomain()
                                .getCodeSource()
                                .getLocation()
                                .toString());
        Path jarPath = offsetsPath.resolveSibling("clock-agent.jar");
        new JarOutputStream(Files.newOutputStream(jarPath), manifest).close();
        // Classes from an AOT cache cannot be transformed.
        return List.of("-XX:AOTMode=off", "-javaagent:" + jarPath + "=" + offsetsPath);
    }

    public static void premain(String offsetsPath, Instrumentation instrumentation) throws IOException {
        offsets = new ClockOffsets(Path.of(offsetsPath));
        instrumentation.addTransformer(new ClockAgent());
    }

    /** Replaces {@link System#currentTimeMillis} in transformed classes. */
    public static long currentTimeMillis() {
        return offsets.currentTimeMillis();
    }

    /** Replaces {@link System#nanoTime} in transformed classes. */
    public static long nanoTime() {
        return offsets.nanoTime();
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String className, Class<?> redefinedClass, ProtectionDomain domain, byte[] bytes) {
        if (!className.startsWith(CLOCK_PACKAGE)) {
            return null;
        }
        ClassFile classFile = ClassFile.of();
        return classFile.transformClass(
                classFile.parse(bytes), ClassTransform.transformingMethodBodies(ClockAgent::redirectClockCall));
    }

    private static void redirectClockCall(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call
                && call.owner().asInternalName().equals("java/lang/System")
                && CLOCK_METHODS.contains(call.name().stringValue())) {
            code.invokestatic(
                    ClassDesc.of(ClockAgent.class.getName()), call.name().stringValue(), call.typeSymbol());
        } else {
            code.with(element);
        }
    }
}
