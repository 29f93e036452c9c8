-- TPC-C's five transactions as functions, for the tables of `rookery-bench tpcc load`.
-- Each `SELECT tpcc(WAREHOUSES)` runs one, drawn from the mix. Its inputs are uniform, and no order is rolled back.

CREATE FUNCTION pick(n int) RETURNS int LANGUAGE sql AS 'SELECT 1 + floor(random() * n)::int';

CREATE FUNCTION place_order(w int, d int, c int, items int[]) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE o int; tax numeric; total numeric := 0; price numeric; info text; quantity int;
BEGIN
    UPDATE district SET d_next_o_id = d_next_o_id + 1 WHERE d_w_id = w AND d_id = d RETURNING d_next_o_id - 1, d_tax INTO o, tax;
    INSERT INTO orders VALUES (w, d, o, c, now(), NULL, cardinality(items), 1);
    INSERT INTO new_order VALUES (w, d, o);
    FOR line IN 1..cardinality(items) LOOP
        quantity := pick(10);
        SELECT i_price INTO STRICT price FROM item WHERE i_id = items[line];
        UPDATE stock SET s_quantity = s_quantity - quantity + CASE WHEN s_quantity - quantity >= 10 THEN 0 ELSE 91 END,
            s_ytd = s_ytd + quantity, s_order_cnt = s_order_cnt + 1
        WHERE s_w_id = w AND s_i_id = items[line] RETURNING s_dist_01 INTO info;
        INSERT INTO order_line VALUES (w, d, o, line, items[line], w, NULL, quantity, quantity * price, info);
        total := total + quantity * price;
    END LOOP;
    RETURN (SELECT total * (1 - c_discount) * (1 + w_tax + tax) FROM customer, warehouse WHERE w_id = w AND c_w_id = w AND c_d_id = d AND c_id = c);
END $$;

CREATE FUNCTION pay(w int, d int, c int, amount numeric) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE balance numeric; place text;
BEGIN
    UPDATE warehouse SET w_ytd = w_ytd + amount WHERE w_id = w RETURNING w_name INTO place;
    UPDATE district SET d_ytd = d_ytd + amount WHERE d_w_id = w AND d_id = d RETURNING place || '    ' || d_name INTO place;
    UPDATE customer SET c_balance = c_balance - amount, c_ytd_payment = c_ytd_payment + amount, c_payment_cnt = c_payment_cnt + 1,
        c_data = CASE c_credit WHEN 'BC' THEN left(concat_ws(' ', c, d, w, amount, c_data), 500) ELSE c_data END
    WHERE c_w_id = w AND c_d_id = d AND c_id = c RETURNING c_balance INTO balance;
    INSERT INTO history VALUES (w, d, c, w, d, now(), amount, place);
    RETURN balance;
END $$;

CREATE FUNCTION order_status(w int, d int, c int) RETURNS numeric LANGUAGE sql STABLE AS $$
    SELECT sum(ol_amount) FROM order_line WHERE ol_w_id = w AND ol_d_id = d
        AND ol_o_id = (SELECT o_id FROM orders WHERE o_w_id = w AND o_d_id = d AND o_c_id = c ORDER BY o_id DESC LIMIT 1)
$$;

CREATE FUNCTION deliver(w int, carrier int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE o int; c int; amount numeric;
BEGIN
    FOR d IN 1..10 LOOP
        SELECT no_o_id INTO o FROM new_order WHERE no_w_id = w AND no_d_id = d ORDER BY no_o_id LIMIT 1 FOR UPDATE;
        CONTINUE WHEN NOT found;
        DELETE FROM new_order WHERE no_w_id = w AND no_d_id = d AND no_o_id = o;
        UPDATE orders SET o_carrier_id = carrier WHERE o_w_id = w AND o_d_id = d AND o_id = o RETURNING o_c_id INTO c;
        WITH lines AS (UPDATE order_line SET ol_delivery_d = now() WHERE ol_w_id = w AND ol_d_id = d AND ol_o_id = o RETURNING ol_amount)
        SELECT sum(ol_amount) INTO amount FROM lines;
        UPDATE customer SET c_balance = c_balance + amount, c_delivery_cnt = c_delivery_cnt + 1 WHERE c_w_id = w AND c_d_id = d AND c_id = c;
    END LOOP;
    RETURN amount;
END $$;

CREATE FUNCTION stock_level(w int, d int, threshold int) RETURNS numeric LANGUAGE sql STABLE AS $$
    SELECT count(DISTINCT s_i_id) FROM district, order_line, stock
    WHERE d_w_id = w AND d_id = d AND ol_w_id = w AND ol_d_id = d AND ol_o_id >= d_next_o_id - 20 AND ol_o_id < d_next_o_id
        AND s_w_id = w AND s_i_id = ol_i_id AND s_quantity < threshold
$$;

CREATE FUNCTION tpcc(warehouses int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE w int := pick(warehouses); d int := pick(10); c int := pick(3000); lot int := pick(100);
BEGIN
    IF lot <= 45 THEN RETURN place_order(w, d, c, ARRAY(SELECT pick(100000) FROM generate_series(1, 4 + pick(11)) ORDER BY 1));
    ELSIF lot <= 88 THEN RETURN pay(w, d, c, pick(5000));
    ELSIF lot <= 92 THEN RETURN order_status(w, d, c);
    ELSIF lot <= 96 THEN RETURN deliver(w, d);
    END IF;
    RETURN stock_level(w, d, 10 + d);
END $$;
