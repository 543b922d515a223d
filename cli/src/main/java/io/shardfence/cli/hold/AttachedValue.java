package io.shardfence.cli.hold;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** Accepts any text after {@code --option=}, where picocli would refuse the name of another option. */
final class AttachedValue implements IParameterPreprocessor {
    @Override
    public boolean preprocess(Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
        if (!"=".equals(info.get("separator")) || arguments.isEmpty() || option.getValue() != null) {
            return false;
        }
        option.setValue(arguments.pop());
        return true;
    }
}
