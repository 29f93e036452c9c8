{% snapshot balances %}
{{ config(unique_key='id', strategy='check', check_cols=['balance']) }}
select * from {{ ref('customers') }}
{% endsnapshot %}
