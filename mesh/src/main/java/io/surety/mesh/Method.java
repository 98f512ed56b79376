package io.surety.mesh;

import io.surety.platform.Network;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;

/**
 * One kind of request between nodes, and its reply. Declare it as {@code new Method<>(name, lane) {}}: the braces keep
 * the two types, from which {@link Wire} works out their encoding.
 */
public abstract class Method<Q, A> {
    private final String name;
    private final Network.Lane lane;
    private final Wire<Q> request;
    private final Wire<A> reply;

    protected Method(String name, Network.Lane lane) {
        this.name = name;
        this.lane = lane;
        Type[] types = ((ParameterizedType) getClass().getGenericSuperclass()).getActualTypeArguments();
        this.request = new Wire<>(types[0]);
        this.reply = new Wire<>(types[1]);
    }

    public String name() {
        return name;
    }

    public Network.Lane lane() {
        return lane;
    }

    public Wire<Q> request() {
        return request;
    }

    public Wire<A> reply() {
        return reply;
    }
}
