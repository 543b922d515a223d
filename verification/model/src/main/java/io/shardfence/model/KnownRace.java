package io.shardfence.model;

/** An enum constant that removes one defence. The model and the simulator give the same race the same name. */
public interface KnownRace {
    /** Implemented by {@link Enum#name}. */
    String name();

    /** Returns the value of {@code --race} that selects this race. */
    default String getName() {
        return Search.toSearchName(name());
    }
}
