select id, customer_id, status::text from public.purchase
