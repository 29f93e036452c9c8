models:
  - name: scores
    description: what each customer is worth
    columns:
      - { name: email, description: who, data_tests: [unique, not_null] }
  - name: ledger
    columns:
      - { name: id, data_tests: [unique] }
