package io.shardfence.coordinator.state;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ActionEffects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the parts of the state share: their store and rules, and the term and time of the action being applied. */
final class StateContext {
    final KeyValueStore store;
    final CoordinatorRules rules;
    final Tracer tracer;
    StateListener listener = StateListener.NONE;
    long term;
    long timeUs;
    /** Of the entry that is being applied. */
    long clockOffsetUs;

    long termStartTimeUs;

    /** Null unless a tracer observes the action. */
    ActionEffects.@Nullable Builder effects;

    StateContext(KeyValueStore store, CoordinatorRules rules, Tracer tracer) {
        this.store = store;
        this.rules = rules;
        this.tracer = tracer;
    }

    void traceEffect(Consumer<ActionEffects.Builder> effect) {
        if (effects != null) {
            effect.accept(effects);
        }
    }

    void hitProbeIf(boolean condition, CoordinatorProbe probe) {
        if (condition) {
            tracer.hitProbe(probe);
        }
    }

    boolean isInherited(Copy copy) {
        return copy.openTerm < term;
    }

    boolean isCoveredByStop(Copy copy) {
        return rules.isCoveredByStop(!copy.getJob().isEmpty(), isInherited(copy));
    }
}
